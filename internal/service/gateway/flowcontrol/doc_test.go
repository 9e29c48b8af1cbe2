package flowcontrol

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	// loadSignals occur in code that has a window or a moving average, or that reads the node's load.
	loadSignals = []string{
		"NewWindow(", "smoothingFactor", ".IsCongested(", ".IsLagging(", ".isLinkFull(", ".getProcessorDelay(", ".WaitDurations",
	}
	tableRowPattern = regexp.MustCompile(`(?m)^//\t.*`)
	fileNamePattern = regexp.MustCompile(`[\w./]+\.go`)
)

func TestDocumentationListsEveryLoop(t *testing.T) {
	repository := os.DirFS("../../../..")
	readFile := func(name string) string {
		content, err := fs.ReadFile(repository, name)
		if err != nil {
			t.Error(err)
		}
		return string(content)
	}
	isListed := map[string]bool{}
	for _, row := range tableRowPattern.FindAllString(readFile("internal/service/gateway/flowcontrol/doc.go"), -1) {
		for _, relativeName := range fileNamePattern.FindAllString(row, -1) {
			name := path.Join("internal", relativeName)
			isListed[name] = readFile(name) != ""
		}
	}
	for _, directory := range []string{"device", "internal"} {
		err := fs.WalkDir(repository, directory, func(name string, _ fs.DirEntry, err error) error {
			isExempt := path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || path.Base(name) == "metrics.go"
			if isExempt || isListed[name] {
				return err
			}
			source := readFile(name)
			for _, signal := range loadSignals {
				if strings.Contains(source, signal) {
					t.Errorf("%s contains %q, but doc.go lists no loop in that file", name, signal)
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
