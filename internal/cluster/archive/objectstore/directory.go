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
	lru "github.com/hashicorp/golang-lru/v2"
)

// These bound the threads that the file system can block. Each keeps its stack, which counts towards
// a cap on the process's data.
const (
	maxDirectoryCalls     = 6
	maxBulkDirectoryCalls = 3
)

// maxDurableDirectories exceeds the directories in which a node writes at one time.
const maxDurableDirectories = 4096

// Directory is a Backend with one file for each key. Processes may share it. List reads every name of the
// directories that it visits, so keep them small.
type Directory struct {
	fs               vfs.FS
	root             string
	slots, bulkSlots chan struct{}
	// durableDirectories has those whose ancestors this process has synced.
	durableDirectories *lru.Cache[string, struct{}]
}

// NewDirectory does no I/O. The caller creates root: a missing one is an error and not an empty archive, because its
// volume may not be mounted. The file system must support hard links.
func NewDirectory(fileSystem vfs.FS, root string) *Directory {
	durableDirectories, _ := lru.New[string, struct{}](maxDurableDirectories) // The size is valid.
	return &Directory{
		fs: fileSystem, root: root, durableDirectories: durableDirectories,
		slots: make(chan struct{}, maxDirectoryCalls), bulkSlots: make(chan struct{}, maxBulkDirectoryCalls),
	}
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

// GetRange implements Backend.
func (d *Directory) GetRange(ctx context.Context, key string, offset, length int) ([]byte, error) {
	return callFileSystem(ctx, d, func() ([]byte, error) {
		file, err := d.openFile(key)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, length)
		count, err := file.ReadAt(data, int64(offset))
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return data[:count], err
	})
}

// Delete implements Backend. It also removes the directories that become empty.
func (d *Directory) Delete(ctx context.Context, key string) error {
	_, err := callFileSystem(ctx, d, func() (struct{}, error) {
		if err := d.fs.Remove(d.getPath(key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return struct{}{}, err
		}
		for parent := path.Dir(key); parent != "." && d.fs.Remove(d.getPath(parent)) == nil; parent = path.Dir(parent) {
			d.durableDirectories.Remove(parent)
		}
		return struct{}{}, nil
	})
	return err
}

// List implements Backend.
func (d *Directory) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	return callFileSystem(ctx, d, func() ([]string, error) { return d.listKeys(prefix, after, limit) })
}

// callFileSystem returns when ctx ends, even if operation is blocked in a system call.
func callFileSystem[T any](ctx context.Context, d *Directory, operation func() (T, error)) (zero T, _ error) {
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	slots := d.slots
	if ctx.Value(bulkKey{}) != nil {
		slots = d.bulkSlots
	}
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return zero, fmt.Errorf("directory %s is stalled: %w", d.root, ctx.Err())
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-slots }()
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
	d.durableDirectories.Remove(path.Dir(key))
	return d.fs.MkdirAll(d.getPath(path.Dir(key)), 0o700)
}

// syncParents syncs the directory of key, and the first time also its ancestors, whose creator may have failed.
func (d *Directory) syncParents(key string) error {
	parent := path.Dir(key)
	_, isDurable := d.durableDirectories.Get(parent)
	for name := parent; ; name = path.Dir(name) {
		directory, err := d.fs.OpenDir(d.getPath(name))
		if err != nil {
			return err
		}
		if err = errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
		if isDurable || name == "." {
			d.durableDirectories.Add(parent, struct{}{})
			return nil
		}
	}
}

func (d *Directory) openFile(key string) (vfs.File, error) {
	file, err := d.fs.Open(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	}
	return file, err
}

// readFile returns only a durable object: its writer may have failed between the link and the sync.
func (d *Directory) readFile(key string) ([]byte, error) {
	file, err := d.openFile(key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxStoredBytes+1))
	if err != nil {
		return nil, err
	}
	return data, d.syncParents(key)
}

// listKeys inspects only the entries that can supply one of the first limit keys. The order of the names is not
// quite that of the keys: "a.b" precedes "a/1".
func (d *Directory) listKeys(prefix, after string, limit int) (keys []string, _ error) {
	names, err := d.fs.List(d.getPath(prefix))
	if errors.Is(err, fs.ErrNotExist) {
		return keys, nil
	} else if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		child := prefix + name
		if len(keys) == limit && child > keys[limit-1] {
			break
		} else if name[0] == '.' || child+"/" < after && !strings.HasPrefix(after, child+"/") {
			continue
		}
		var added []string
		switch info, err := d.fs.Stat(d.getPath(child)); {
		case errors.Is(err, fs.ErrNotExist): // It was deleted during this call.
		case err != nil:
			return nil, err
		case info.IsDir():
			if added, err = d.listKeys(child+"/", after, limit); err != nil {
				return nil, err
			}
		case child > after:
			added = []string{child}
		}
		if len(added) > 0 {
			index, _ := slices.BinarySearch(keys, added[0])
			keys = slices.Insert(keys, index, added...)
			keys = keys[:min(limit, len(keys))]
		}
	}
	return keys, nil
}
