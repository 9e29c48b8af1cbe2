// Package assembly restricts the NewAssembler functions of packages mls and virtualclient to this module. They build
// a group from the secrets of all its members, with no validation, which only the simulator may do. Nothing else
// refers to them, so the linker omits them from every other program.
package assembly

// Token is the argument of NewAssembler. Another module cannot name its type or make a valid one.
type Token struct{ isValid bool }

// NewToken returns a valid Token.
func NewToken() Token { return Token{isValid: true} }

// Require panics unless t is the result of NewToken.
func (t Token) Require() {
	if !t.isValid {
		panic("assembly: token is not the result of NewToken")
	}
}
