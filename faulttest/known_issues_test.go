//go:build faulttest

package main

import (
	"regexp"
	"testing"
)

func TestOnlyTheKnownSymptomIsAnExpectedFailure(t *testing.T) {
	symptom := regexp.MustCompile("lost a message")
	for _, test := range []struct {
		output    string
		hasPassed bool
		symptom   *regexp.Regexp
		expected  verdict
	}{
		{"\n--- PASS: TestA", true, nil, verdictPassed},
		{"\n--- SKIP: TestA", true, nil, verdictSkipped},
		{"lost a message", false, nil, verdictFailed},
		{"lost a message", false, symptom, verdictExpectedFailure},
		{"timeout", false, symptom, verdictFailed},
		{"lost a message\n    --- FAIL: TestA/control (1s)", false, symptom, verdictFailed},
		{"\n--- SKIP: TestA", true, symptom, verdictFailed},
		{"\n--- PASS: TestA", true, symptom, verdictNotReproduced},
	} {
		if actual := classifyResult(test.output, test.hasPassed, test.symptom); actual != test.expected {
			t.Errorf("the verdict of %+v is %s", test, actual)
		}
	}
}

func TestInvalidKnownIssuesAreRefused(t *testing.T) {
	for file, isValid := range map[string]bool{
		`"a/TestA" = 'lost'`: true, `"a/TestB" = 'lost'`: false, `"a/TestA" = '.*'`: false, `"a/TestA" = '('`: false,
	} {
		if _, err := parseSymptoms([]byte(file), []string{"a/TestA"}); (err == nil) != isValid {
			t.Errorf("parseSymptoms(%s) returned %v", file, err)
		}
	}
}
