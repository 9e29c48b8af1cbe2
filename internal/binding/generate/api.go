package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"korvel.example/korvel/internal/binding"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// tokenField is the only field that travels when a record is a parameter.
const tokenField = "Token"

type api struct {
	calls        []call
	records      []record
	enumerations []enumeration
}

// variable is a parameter or a field. Its type is in Go's syntax.
type variable struct{ name, goType, comment string }

type call struct {
	name, comment string
	hasContext    bool
	parameters    []variable
	resultType    string // empty if the call returns only an error
}

type record struct {
	name, comment string
	fields        []variable
}

// enumeration has values in snake case. Their constants start with constantPrefix.
type enumeration struct {
	name, constantPrefix string
	values               []string
}

func parseAPI(rootDirectory string) (*api, error) {
	bindingFiles, err := parseFiles(filepath.Join(rootDirectory, "internal/binding"))
	if err != nil {
		return nil, err
	}
	deviceFiles, err := parseFiles(filepath.Join(rootDirectory, "device"))
	if err != nil {
		return nil, err
	}
	a := &api{enumerations: listEnumerations(deviceFiles)}
	for _, declaration := range bindingFiles["calls.go"].Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
			a.calls = append(a.calls, parseCall(function))
		}
	}
	for _, declaration := range bindingFiles["records.go"].Decls {
		if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == token.TYPE {
			specification := group.Specs[0].(*ast.TypeSpec)
			if fields, isStruct := specification.Type.(*ast.StructType); isStruct {
				a.records = append(a.records, record{specification.Name.Name, group.Doc.Text(), parseVariables(fields.Fields)})
			}
		}
	}
	return a, nil
}

// parseFiles returns the Go files of directory, without tests, by their base names.
func parseFiles(directory string) (map[string]*ast.File, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s has no Go file", directory)
	}
	files := map[string]*ast.File{}
	for _, path := range paths {
		if err == nil && !strings.HasSuffix(path, "_test.go") {
			files[filepath.Base(path)], err = parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		}
	}
	return files, err
}

func parseCall(function *ast.FuncDecl) call {
	c := call{name: function.Name.Name, comment: function.Doc.Text(), parameters: parseVariables(function.Type.Params)}
	if c.hasContext = len(c.parameters) > 0 && c.parameters[0].goType == "context.Context"; c.hasContext {
		c.parameters = c.parameters[1:]
	}
	if results := function.Type.Results.List; len(results) == 2 {
		c.resultType = types.ExprString(results[0].Type)
	}
	return c
}

func parseVariables(list *ast.FieldList) (variables []variable) {
	for _, field := range list.List {
		for _, name := range field.Names {
			v := variable{name.Name, types.ExprString(field.Type), field.Doc.Text()}
			if v.name == tokenField {
				v.comment = "Opaque. Identifies this value when it is passed to a call.\n"
			}
			variables = append(variables, v)
		}
	}
	return variables
}

func listEnumerations(deviceFiles map[string]*ast.File) []enumeration {
	errorCodes := []string{binding.UnknownErrorCode}
	for _, entry := range binding.ErrorCodes {
		errorCodes = append(errorCodes, entry.Code)
	}
	return []enumeration{
		{"ErrorCode", "Error", errorCodes},
		{"EventKind", "Event", listConstantValues(deviceFiles, "Event")},
		{"MemberChangeKind", "Member", listConstantValues(deviceFiles, "Member")},
		{"DeviceState", "Device", listProtocolValues(korvelv1.Device_State_name)},
		{"ErasureState", "Erasure", listProtocolValues(korvelv1.Erasure_State_name)},
		{"PendingReason", "Pending", listProtocolValues(korvelv1.PendingGroup_Reason_name)},
		{"MembershipChangeKind", "Change", listProtocolValues(korvelv1.MembershipChange_Kind_name)},
		{"MembershipChangeState", "ChangeState", listProtocolValues(korvelv1.MembershipChange_State_name)},
	}
}

// listValueNames returns the names that the files declare at the top level with keyword, which is const or var.
func listValueNames(files map[string]*ast.File, keyword token.Token) (names []string) {
	for _, fileName := range slices.Sorted(maps.Keys(files)) {
		for _, declaration := range files[fileName].Decls {
			if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == keyword {
				for _, specification := range group.Specs {
					for _, name := range specification.(*ast.ValueSpec).Names {
						names = append(names, name.Name)
					}
				}
			}
		}
	}
	return names
}

var wordPattern = regexp.MustCompile(`[A-Z][a-z0-9]*`)

// listConstantValues returns, in snake case, the rest of each constant's name whose first word is prefix.
func listConstantValues(files map[string]*ast.File, prefix string) (values []string) {
	for _, name := range listValueNames(files, token.CONST) {
		if words := wordPattern.FindAllString(name, -1); ast.IsExported(name) && words[0] == prefix {
			values = append(values, strings.ToLower(strings.Join(words[1:], "_")))
		}
	}
	return values
}

// listProtocolValues omits the unspecified value, whose number is zero.
func listProtocolValues(names map[int32]string) (values []string) {
	for _, number := range slices.Sorted(maps.Keys(names))[1:] {
		values = append(values, strings.ToLower(names[number]))
	}
	return values
}

// getElementType returns the type of the elements of a slice other than []byte.
func getElementType(goType string) (elementType string, isList bool) {
	elementType, isList = strings.CutPrefix(goType, "[]")
	return elementType, isList && elementType != "byte"
}

// getCallbackRecord returns the name of the record that a callback receives.
func getCallbackRecord(goType string) (name string, isCallback bool) {
	name, isCallback = strings.CutPrefix(goType, "func(*")
	return strings.TrimSuffix(name, ")"), isCallback
}

func capitalizeWord(word string) string { return strings.ToUpper(word[:1]) + word[1:] }
