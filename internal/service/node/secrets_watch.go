package node

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
)

const secretsPollInterval = 2 * time.Second

// hashSecretFiles takes an unreadable file for an empty one. The reload then reports the error.
func (c *Config) hashSecretFiles() string {
	paths := []string{c.TLS.CertificateFile, c.TLS.KeyFile}
	for _, name := range []string{pki.NodeFile, pki.TrustFile, pki.ServiceKeysFile} {
		paths = append(paths, filepath.Join(c.SecretsDirectory, name))
	}
	digest := sha256.New()
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		digest.Write(content)
	}
	return string(digest.Sum(nil))
}

// startSecretsWatch requests a reload whenever the files have changed. It precedes their first reading.
func (c *Config) startSecretsWatch(ctx context.Context, reloads chan<- os.Signal) {
	previous := c.hashSecretFiles()
	go func() {
		for shard.SleepContext(ctx, secretsPollInterval) {
			if current := c.hashSecretFiles(); current != previous {
				previous = current
				select {
				case reloads <- syscall.SIGHUP:
				default: // One is pending.
				}
			}
		}
	}()
}
