package engine_test

import (
	"go/build"
	"slices"
	"strings"
	"testing"
)

const enginePath = "korvel.example/korvel/internal/engine"

// layers lists the packages from the lowest up, as the package documentation does from the highest down.
var layers = [][]string{
	{"concurrency", "cpulimit", "persist", "refresh", "storepb", "trust"},
	{"failure", "groupstate"},
	{"api"},
	{"inbox", "session"},
	{"account", "replica"},
	{"groupclient", "handshake"},
	{"eviction"},
	{"follow"},
	{"outergroup"},
	{"grouptable"},
	{"refresher"},
	{"."},
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	for index, layer := range layers {
		forbidden := slices.Concat(layers[index:]...)
		for _, directory := range layer {
			dependencies := map[string]bool{}
			collectDependencies(t, directory, dependencies)
			for _, name := range forbidden {
				if dependencies[name] {
					t.Errorf("package %q depends on %q, which is not in a lower layer", directory, name)
				}
			}
		}
	}
}

// collectDependencies adds the engine's packages that the one in directory imports, directly or not, to dependencies.
func collectDependencies(t *testing.T, directory string, dependencies map[string]bool) {
	t.Helper()
	parsed, err := build.ImportDir(directory, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range parsed.Imports {
		if name, isOfEngine := strings.CutPrefix(path, enginePath+"/"); isOfEngine && !dependencies[name] {
			dependencies[name] = true
			collectDependencies(t, name, dependencies)
		}
	}
}
