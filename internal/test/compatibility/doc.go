// Package compatibility tests that the current build opens the data that earlier releases stored.
// An archive in testdata is never regenerated: a change of format needs a migration.
package compatibility
