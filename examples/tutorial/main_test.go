package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"korvel.example/korvel/internal/sim/localcluster"
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

func TestOutputMatchesPage(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{NodeCount: 1, UseDefaultQuotas: true})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	var output strings.Builder
	err = runTutorial(t.Context(), cluster.ProfilePath(), &output)
	if err != nil {
		t.Fatalf("%v, after the output:\n%s", err, &output)
	}
	// The suffix of the user names and the unfinished statuses differ between runs.
	variableText := regexp.MustCompile(`-[a-z2-7]{6}\b|Revocation: .* done=false\n`)
	expected := readCodeBlocks(t, "text")[0]
	if variableText.ReplaceAllString(output.String(), "") != variableText.ReplaceAllString(expected, "") {
		t.Errorf("the output is:\n%s\nexpected:\n%s", &output, expected)
	}
}

func TestPageCodeOccursInProgram(t *testing.T) {
	source := normalizeWhitespace(readFile(t, "main.go") + readFile(t, "service.go"))
	for _, block := range readCodeBlocks(t, "go") {
		if !strings.Contains(source, normalizeWhitespace(block)) {
			t.Errorf("this block of docs/tutorial.md is not in the program:\n%s", block)
		}
	}
}

// readCodeBlocks returns the page's fenced blocks of language, and fails the test if there is none.
func readCodeBlocks(t *testing.T, language string) (blocks []string) {
	t.Helper()
	pattern := regexp.MustCompile("(?s)```" + language + "\n(.*?)```")
	for _, match := range pattern.FindAllStringSubmatch(readFile(t, "../../docs/tutorial.md"), -1) {
		blocks = append(blocks, match[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("docs/tutorial.md has no block of language %q", language)
	}
	return blocks
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.ReplaceAll(string(content), "\r\n", "\n")
}

func normalizeWhitespace(text string) string { return strings.Join(strings.Fields(text), " ") }
