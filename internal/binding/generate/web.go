package main

import (
	"cmp"
	"strconv"
	"strings"

	"korvel.example/korvel/internal/binding"
)

// writeCallTable writes the table from which web/wasm dispatches calls, and from which the page builds its Device.
func (a *api) writeCallTable(w *sourceWriter) {
	w.writeLine("//go:build js\n\npackage main\n\nimport \"korvel.example/korvel/internal/binding\"\n")
	w.writeLine("var deviceCalls = map[string]callSpecification{")
	for _, c := range a.calls {
		var names []string
		for _, p := range c.parameters {
			names = append(names, strconv.Quote(binding.FormatJavaScriptName(p.name)))
		}
		w.writeLine("%q: {(*binding.Device).%s, []string{%s}},", binding.FormatJavaScriptName(c.name), c.name, strings.Join(names, ", "))
	}
	w.writeLine("}")
}

func (a *api) writeTypeScript(w *sourceWriter) {
	w.writeLine("import type { CallOptions } from \"./index.js\";\n\n/** One device of a user. Group and device IDs are hexadecimal. */")
	w.writeLine("export interface Device {")
	for _, c := range a.calls {
		var parameters []string
		for _, p := range c.parameters {
			parameterType := translateToTypeScript(p.goType)
			if p.goType == "[]byte" {
				parameterType += " | string"
			}
			parameters = append(parameters, binding.FormatJavaScriptName(p.name)+": "+parameterType)
		}
		if c.hasContext {
			parameters = append(parameters, "options?: CallOptions")
		}
		name := binding.FormatJavaScriptName(c.name)
		writeJSDoc(w, "  ", capitalizeWord(strings.TrimPrefix(c.comment, c.name+" ")))
		w.writeLine("  %s(%s): Promise<%s>;", name, strings.Join(parameters, ", "), translateToTypeScript(c.resultType))
	}
	w.writeLine("}")
	for _, r := range a.records {
		w.writeLine("")
		writeJSDoc(w, "", r.comment)
		w.writeLine("export interface %s {", r.name)
		for _, field := range r.fields {
			fieldType := translateToTypeScript(field.goType)
			if strings.HasPrefix(field.goType, "*") {
				fieldType += " | null"
			}
			writeJSDoc(w, "  ", field.comment)
			w.writeLine("  %s: %s;", binding.FormatJavaScriptName(field.name), fieldType)
		}
		w.writeLine("}")
	}
	for _, e := range a.enumerations {
		w.writeLine("\nexport type %s =\n  | \"%s\";", e.name, strings.Join(e.values, "\"\n  | \""))
	}
}

func writeJSDoc(w *sourceWriter, indentation, comment string) {
	if comment != "" {
		w.writeLine("%s/** %s */", indentation, strings.ReplaceAll(strings.TrimSpace(comment), "\n", "\n"+indentation+" * "))
	}
}

var typeScriptTypes = map[string]string{"": "void", "bool": "boolean", "int64": "number", "uint64": "bigint", "[]byte": "Uint8Array"}

func translateToTypeScript(goType string) string {
	if elementType, isList := getElementType(goType); isList {
		return translateToTypeScript(elementType) + "[]"
	} else if name, isCallback := getCallbackRecord(goType); isCallback {
		return "((value: " + name + ") => void) | null"
	}
	return cmp.Or(typeScriptTypes[goType], strings.TrimPrefix(goType, "*"))
}
