// Package engine implements one device of a user. Package device exposes the part of it that
// applications use. The simulator and tests import this package for the rest.
//
// It is linked into applications, so it must import no server package.
package engine
