package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxDirectoryCalls bounds the threads that the file system can block. Each keeps its stack, which counts towards
// a cap on the process's data.
const maxDirectoryCalls = 6

// Directory is a Backend with one file for each key. Processes may share it. List reads every name under its
// prefix, so poll for a known key with Get.
type Directory struct {
	fs    vfs.FS
	root  string
	slots chan struct{}
}

// NewDirectory does no I/O. The caller creates root: a missing one is an error and not an empty archive, because its
// volume may not be mounted. The file system must support hard links.
func NewDirectory(fileSystem vfs.FS, root string) *Directory {
	return &Directory{fs: fileSystem, root: root, slots: make(chan struct{}, maxDirectoryCalls)}
}

// PutIfAbsent implements Backend.
func (d *Directory) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	_, err := callFileSystem(ctx, d, func() (struct{}, error) { return struct{}{}, d.createFile(key, data) })
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// Get implements Backend.
func (d *Directory) Get(ctx context.Context, key string) ([]byte, error) {
	return callFileSystem(ctx, d, func() ([]byte, error) { return d.readFile(key) })
}

// List implements Backend.
func (d *Directory) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	return callFileSystem(ctx, d, func() ([]string, error) { return d.appendKeys(nil, prefix, after, limit) })
}

// callFileSystem returns when ctx ends, even if operation is blocked in a system call.
func callFileSystem[T any](ctx context.Context, d *Directory, operation func() (T, error)) (zero T, _ error) {
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	select {
	case d.slots <- struct{}{}:
	case <-ctx.Done():
		return zero, fmt.Errorf("directory %s is stalled: %w", d.root, ctx.Err())
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-d.slots }()
		_, err := d.fs.Stat(d.root)
		if err == nil {
			result, err = operation()
		} else if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w; mount its volume, or create the directory to start a new archive", err)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, fmt.Errorf("directory %s did not answer: %w", d.root, ctx.Err())
	}
}

func (d *Directory) getPath(key string) string { return d.fs.PathJoin(d.root, key) }

// createFile links a complete temporary file to its name, which fails if the name exists.
func (d *Directory) createFile(key string, data []byte) error {
	temporaryPath := d.fs.PathJoin(d.getPath(path.Dir(key)), "."+rand.Text())
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.createParents(key); err == nil {
			file, err = d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		}
	}
	if err != nil {
		return err
	}
	defer func() { _ = d.fs.Remove(temporaryPath) }()
	_, err = file.Write(slices.Clone(data)) // A vfs.File may modify its argument.
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	err = d.fs.Link(temporaryPath, d.getPath(key))
	if errors.Is(err, fs.ErrExist) {
		return ErrExists
	} else if err != nil {
		return err
	}
	return d.syncParents(key)
}

// createParents checks root again. If its volume was unmounted during this call, MkdirAll would start an empty archive.
func (d *Directory) createParents(key string) error {
	if _, err := d.fs.Stat(d.root); err != nil {
		return err
	}
	return d.fs.MkdirAll(d.getPath(path.Dir(key)), 0o700)
}

func (d *Directory) syncParents(key string) error {
	for key != "." {
		key = path.Dir(key)
		directory, err := d.fs.OpenDir(d.getPath(key))
		if err != nil {
			return err
		}
		if err = errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return nil
}

// readFile returns only a durable object: its writer may have failed between the link and the sync.
func (d *Directory) readFile(key string) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxStoredBytes+1))
	if err != nil {
		return nil, err
	}
	return data, d.syncParents(key)
}

// appendKeys appends the keys under prefix until keys has limit elements.
func (d *Directory) appendKeys(keys []string, prefix, after string, limit int) ([]string, error) {
	names, err := d.fs.List(d.getPath(prefix))
	if errors.Is(err, fs.ErrNotExist) {
		return keys, nil
	} else if err != nil {
		return nil, err
	}
	var children []string
	for _, name := range names {
		child := prefix + name
		if name[0] == '.' || child+"/" < after && !strings.HasPrefix(after, child+"/") {
			continue
		}
		info, err := d.fs.Stat(d.getPath(child))
		if err != nil {
			return nil, err
		} else if info.IsDir() {
			children = append(children, child+"/")
		} else if child > after {
			children = append(children, child)
		}
	}
	slices.Sort(children)
	for _, child := range children {
		if len(keys) == limit {
			break
		} else if !strings.HasSuffix(child, "/") {
			keys = append(keys, child)
		} else if keys, err = d.appendKeys(keys, child, after, limit); err != nil {
			return nil, err
		}
	}
	return keys, nil
}
