// Package failure has the errors that cross the engine's packages, and classifies the service's refusals.
package failure
