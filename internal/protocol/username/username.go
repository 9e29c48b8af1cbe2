// Package username compares the names of users.
package username

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

var (
	separators  = regexp.MustCompile(`[^\pL\pM\pN]+`)
	numbers     = regexp.MustCompile(`(#[0-9]+)+$`)
	accents     = regexp.MustCompile(`[\x{300}-\x{36f}]`)
	apostrophes = regexp.MustCompile("['`‘’ʻʼ]")
	// baseLetters replaces the Latin letters that have no Unicode decomposition.
	baseLetters = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ı", "i", "æ", "ae", "œ", "oe")
)

// Fold returns the form that all spellings of name share, whatever their case and Unicode form.
func Fold(name string) string { return norm.NFKC.String(cases.Fold().String(norm.NFKD.String(name))) }

// AreEqual reports whether a and b are spellings of one name.
func AreEqual(a, b string) bool { return a == b || Fold(a) == Fold(b) }

// AppendNumber returns what names the holder of name with the given number, which starts at 1.
func AppendNumber(name string, number int) string { return name + "#" + strconv.Itoa(number) }

// TrimNumber reverses AppendNumber.
func TrimNumber(name string) string { return numbers.ReplaceAllString(name, "") }

func splitWords(text, apostropheReplacement string) []string {
	text = baseLetters.Replace(accents.ReplaceAllString(norm.NFD.String(Fold(text)), ""))
	text = apostrophes.ReplaceAllString(norm.NFC.String(text), apostropheReplacement)
	return strings.Fields(separators.ReplaceAllString(text, " "))
}

// ListSearchWords returns the folded words of text, without accents and apostrophes.
func ListSearchWords(text string) []string { return splitWords(text, "") }

// ListSearchTerms returns the sorted suffixes of name that start at a word, folded like ListSearchWords. An
// apostrophe both joins and separates, so "obrien" and "brien" are terms of "o'brien".
func ListSearchTerms(name string) (terms []string) {
	for _, words := range [][]string{ListSearchWords(name), splitWords(name, " ")} {
		for index := range words {
			terms = append(terms, strings.Join(words[index:], " "))
		}
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

// ListLegacySearchTerms is ListSearchTerms as release 0.2.0 computed it.
func ListLegacySearchTerms(name string) (terms []string) {
	term := strings.TrimPrefix(separators.ReplaceAllString(Fold(name), " "), " ")
	for ; term != ""; _, term, _ = strings.Cut(term, " ") {
		terms = append(terms, term)
	}
	return terms
}
