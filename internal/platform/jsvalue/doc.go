// Package jsvalue passes bytes and the results of promises between Go and JavaScript.
// It is empty unless GOOS is js.
package jsvalue
