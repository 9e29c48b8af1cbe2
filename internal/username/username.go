// Package username compares the names of users.
package username

import (
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

var (
	separators = regexp.MustCompile(`[^\pL\pM\pN]+`)
	numbers    = regexp.MustCompile(`(#[0-9]+)+$`)
)

// Fold returns the form that all spellings of name share, whatever their case and Unicode form.
func Fold(name string) string { return norm.NFKC.String(cases.Fold().String(norm.NFKD.String(name))) }

// AreEqual reports whether a and b are spellings of one name.
func AreEqual(a, b string) bool { return a == b || Fold(a) == Fold(b) }

// AppendNumber returns what names the holder of name with the given number, which starts at 1.
func AppendNumber(name string, number int) string { return name + "#" + strconv.Itoa(number) }

// TrimNumber reverses AppendNumber.
func TrimNumber(name string) string { return numbers.ReplaceAllString(name, "") }

// BuildSearchTerm folds text, and separates its words by one space.
func BuildSearchTerm(text string) string {
	return strings.TrimPrefix(separators.ReplaceAllString(Fold(text), " "), " ")
}

// ListSearchTerms returns the suffixes of BuildSearchTerm(name) that start at a word.
func ListSearchTerms(name string) (terms []string) {
	for term := BuildSearchTerm(name); term != ""; _, term, _ = strings.Cut(term, " ") {
		terms = append(terms, term)
	}
	return terms
}
