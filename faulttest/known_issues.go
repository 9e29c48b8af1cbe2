//go:build faulttest

package main

import (
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

//go:embed known_issues.toml
var knownIssuesFile []byte

type verdict string

const (
	verdictPassed          verdict = "PASS"
	verdictFailed          verdict = "FAIL"
	verdictSkipped         verdict = "SKIP"
	verdictExpectedFailure verdict = "EXPECTED FAILURE"
	// verdictNotReproduced is no failure, because some known issues are races.
	verdictNotReproduced verdict = "NOT REPRODUCED"
)

var failedControl = regexp.MustCompile(`--- FAIL: \S*/control\b`)

// parseSymptoms returns the symptom of each test that is expected to fail. names lists the existing tests.
func parseSymptoms(file []byte, names []string) (map[string]*regexp.Regexp, error) {
	var symptoms map[string]*regexp.Regexp
	if err := toml.Unmarshal(file, &symptoms); err != nil {
		return nil, fmt.Errorf("known_issues.toml: %w", err)
	}
	for name, symptom := range symptoms {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("known_issues.toml: test %s does not exist", name)
		}
		if symptom.MatchString("") {
			return nil, fmt.Errorf("known_issues.toml: the symptom of %s matches any output", name)
		}
	}
	return symptoms, nil
}

// classifyResult judges a test by its verbose output. symptom is nil unless the test is expected to fail.
func classifyResult(output string, hasPassed bool, symptom *regexp.Regexp) verdict {
	isSkipped := strings.Contains(output, "\n--- SKIP")
	switch {
	case symptom == nil && hasPassed && isSkipped:
		return verdictSkipped
	case symptom == nil && hasPassed:
		return verdictPassed
	case symptom == nil || isSkipped || failedControl.MatchString(output):
		return verdictFailed
	case hasPassed:
		return verdictNotReproduced
	case symptom.MatchString(output):
		return verdictExpectedFailure
	}
	return verdictFailed
}
