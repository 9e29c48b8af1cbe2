// Package api has the types that the engine's packages share with applications. It has no state.
package api
