// Package limitstest exceeds each limit of docs/limits.md on a node that runs under a memory cap.
// Its tests need Linux, and do not run under the race detector, whose shadow memory exceeds the cap.
package limitstest
