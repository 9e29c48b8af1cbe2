// Package trust holds the issuer keys that devices accept, and validates credentials with them.
// Its mutexes precede no other lock.
package trust
