package main

import (
	"bytes"
	"go/ast"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/device"
)

const rootDirectory = "../../.."

// goOnlyNames lists the methods of device.Device and the errors of its package that no binding has.
var goOnlyNames = []string{
	// Commits and KeyPackages that the device makes by itself, and diagnostics.
	"ClaimKeyPackage", "Commit", "ComputeStateDigest", "CreateGroupWithID", "ErrGroupExists", "GetGroup", "ReplaceMembers",
	"ResyncGroup", "SyncGroup", "UpdateLeaf", "UploadKeyPackages",
	// Each platform has its own lifecycle.
	"Connect", "Disconnect", "Erase", "Err", "ErrOffline",
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestGeneratedFilesAreCurrent(t *testing.T) {
	for path, expected := range requireValue(generateFiles(rootDirectory)) {
		if !bytes.Equal(requireValue(os.ReadFile(filepath.Join(rootDirectory, path))), expected) {
			t.Errorf(`%s is outdated: run "go generate ./internal/binding"`, path)
		}
	}
}

func TestEachCallAndErrorOfTheSDKIsBound(t *testing.T) {
	expressions := map[string]bool{}
	for _, file := range requireValue(parseFiles("..")) {
		for node := range ast.Preorder(file) {
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
				expressions[strings.TrimPrefix(types.ExprString(selector), "d.")] = true
			}
		}
	}
	names := listValueNames(requireValue(parseFiles(filepath.Join(rootDirectory, "device"))), token.VAR)
	for method := range reflect.TypeFor[*device.Device]().Methods() {
		names = append(names, method.Name)
	}
	for _, name := range names {
		if isBound := expressions["device."+name]; ast.IsExported(name) && isBound == slices.Contains(goOnlyNames, name) {
			t.Errorf("%s of package device must be either used in internal/binding or listed in goOnlyNames", name)
		}
	}
}

// The bindings return the String of a kind, and their constants are derived from its name.
func TestKindsAreNamedAfterTheirConstants(t *testing.T) {
	files := requireValue(parseFiles(filepath.Join(rootDirectory, "device")))
	for prefix, formatKind := range map[string]func(number int) string{
		"Event":  func(number int) string { return device.EventKind(number).String() },
		"Member": func(number int) string { return device.MemberChangeKind(number).String() },
	} {
		values := listConstantValues(files, prefix)
		if len(values) == 0 {
			t.Errorf("package device has no constant with the prefix %s", prefix)
		}
		for index := range values {
			if text := formatKind(index + 1); !slices.Contains(values, text) {
				t.Errorf("%s kind %d is %q, expected one of %v", prefix, index+1, text, values)
			}
		}
	}
}
