// Package release identifies the release that this source builds.
package release

// Version is the newest heading of CHANGELOG.md.
const Version = "0.4.0"
