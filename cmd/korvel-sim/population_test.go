package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestSavedPopulationIsReusable(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "population")
	if err := runCommand(t.Context(), "run", tinyWorkload, "--save-population", directory); err != nil {
		t.Fatal(err)
	}
	for expected, flags := range map[string][]string{
		"other parameters": {"--load-population", directory, "--seed=12345"},
		"already holds":    {"--save-population", directory},
	} {
		if err := runCommand(t.Context(), append([]string{"run", tinyWorkload}, flags...)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: error = %v, expected it to contain %q", flags, err, expected)
		}
	}
	for range 2 {
		runForReport(t, "run", tinyWorkload, "--load-population", directory)
	}
}
