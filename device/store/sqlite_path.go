//go:build !js

package store

import (
	"context"
	"database/sql/driver"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"modernc.org/sqlite"
)

// resolvePath returns the absolute path of an existing file, without symbolic links.
func resolvePath(path string) (string, error) {
	if !filepath.IsAbs(path) {
		if runtime.GOOS == "windows" {
			absolutePath, err := filepath.Abs(path)
			if err != nil {
				return "", err
			}
			return filepath.EvalSymlinks(absolutePath)
		}
		directory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = directory + "/" + path // Abs would remove a ".." that follows a symbolic link.
	}
	return filepath.EvalSymlinks(path)
}

// checkPath precedes each use of s.path. After a rename, that can name another store.
func (s *SQLite) checkPath() error {
	opened, err := s.file.Stat()
	if err != nil {
		return err
	}
	current, err := os.Stat(s.path)
	if err != nil {
		return fmt.Errorf("the open store is no longer at its path: %w", err)
	} else if !os.SameFile(opened, current) {
		return fmt.Errorf("the open store is no longer at its path: %s is another file", s.path)
	}
	return nil
}

// pathConnector opens the connections of a pool, which package sql does on demand.
type pathConnector struct {
	store      *SQLite
	sourceName string
}

// Connect implements driver.Connector.
func (c pathConnector) Connect(context.Context) (driver.Conn, error) {
	if err := c.store.checkPath(); err != nil {
		return nil, err
	}
	return c.Driver().Open(c.sourceName)
}

// Driver implements driver.Connector.
func (pathConnector) Driver() driver.Driver { return &sqlite.Driver{} }
