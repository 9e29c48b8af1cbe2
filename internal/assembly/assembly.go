// Package assembly gives the simulator constructors that packages mls and virtualclient do not export.
// They build a group from the secrets of all its members, which no application may hold.
package assembly

// Each package sets its variable during initialisation. The types cannot be named here without an import
// cycle, so package internal/sim/population declares their methods.
var MLS, VirtualClient any
