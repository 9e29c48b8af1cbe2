package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// mobileWriter writes the Go source that gobind translates for Android and iOS. gobind has no slices other than []byte,
// no unsigned integers and no function values, so each list and each callback gets a type.
type mobileWriter struct {
	*sourceWriter
	*api
	// listElements and listenerRecords have the element type of each list and the record of each listener, by their names.
	listElements, listenerRecords map[string]string
}

func (a *api) writeMobile(output *sourceWriter) {
	w := mobileWriter{output, a, map[string]string{}, map[string]string{}}
	w.writeLine("package mobile\n\nimport (\n\"context\"\n\"slices\"\n\n\"korvel.example/korvel/internal/binding\"\n)")
	for _, e := range a.enumerations {
		w.writeLine("\n// The values of %s.\nconst (", e.name)
		for _, value := range e.values {
			name := e.constantPrefix
			for word := range strings.SplitSeq(value, "_") {
				name += capitalizeWord(word)
			}
			w.writeLine("%s = %q", name, value)
		}
		w.writeLine(")")
	}
	for _, c := range a.calls {
		w.writeCall(c)
	}
	for _, r := range a.records {
		w.writeRecord(r)
	}
	for _, name := range slices.Sorted(maps.Keys(w.listElements)) {
		w.writeLine(listTemplate, name, w.translateType(w.listElements[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(w.listenerRecords)) {
		w.writeLine(listenerTemplate, name, w.listenerRecords[name])
	}
}

const listTemplate = `
// %[1]s is a list. It is not safe for concurrent modification. As an argument, null is an empty list.
type %[1]s struct{ items []%[2]s }

// Add appends item.
func (l *%[1]s) Add(item %[2]s) { l.items = append(l.items, item) }

// Size returns the number of items.
func (l *%[1]s) Size() int { return len(l.items) }

// Get returns the item at index.
func (l *%[1]s) Get(index int) (%[2]s, error) { return getItem(l.items, index) }`

const listenerTemplate = `
// %[1]s is implemented by the application.
type %[1]s interface {
	// Handle%[2]s runs before the call returns, and must not throw.
	Handle%[2]s(value *%[2]s)
}`

func (w mobileWriter) writeComment(comment string) {
	for line := range strings.Lines(comment) {
		w.WriteString("// " + line)
	}
}

func (w mobileWriter) translateType(goType string) string {
	if elementType, isList := getElementType(goType); isList {
		name := capitalizeWord(strings.TrimPrefix(elementType, "*")) + "List"
		w.listElements[name] = elementType
		return "*" + name
	} else if name, isCallback := getCallbackRecord(goType); isCallback {
		w.listenerRecords[name+"Listener"] = name
		return name + "Listener"
	} else if slices.ContainsFunc(w.enumerations, func(e enumeration) bool { return e.name == goType }) {
		return "string"
	} else if goType == "uint64" {
		return "int64"
	}
	return goType
}

// convertResult returns the expression that converts expression from goType to its translation.
func (w mobileWriter) convertResult(expression, goType string) string {
	translatedType := w.translateType(goType)
	if elementType, isList := getElementType(goType); isList {
		if name, isRecord := strings.CutPrefix(elementType, "*"); isRecord {
			expression = fmt.Sprintf("binding.ConvertList(%s, convert%s)", expression, name)
		}
		return fmt.Sprintf("&%s{%s}", translatedType[1:], expression)
	} else if name, isRecord := strings.CutPrefix(goType, "*"); isRecord {
		return fmt.Sprintf("convert%s(%s)", name, expression)
	} else if translatedType != goType {
		return fmt.Sprintf("%s(%s)", translatedType, expression)
	}
	return expression
}

// convertArgument is the inverse of convertResult.
func (w mobileWriter) convertArgument(p variable) string {
	if elementType, isList := getElementType(p.goType); isList {
		items := fmt.Sprintf("getOrZero(%s).items", p.name)
		if name, isRecord := strings.CutPrefix(elementType, "*"); isRecord {
			return fmt.Sprintf("binding.ConvertList(%s, func(item *%s) *binding.%[2]s {\nreturn %s\n})",
				items, name, w.convertArgument(variable{name: "item", goType: elementType}))
		}
		return items
	} else if name, isCallback := getCallbackRecord(p.goType); isCallback {
		return fmt.Sprintf("func(value *binding.%[1]s) {\nif %[2]s != nil {\n%[2]s.Handle%[1]s(convert%[1]s(value))\n}\n}", name, p.name)
	} else if name, isRecord := strings.CutPrefix(p.goType, "*"); isRecord {
		return fmt.Sprintf("&binding.%s{%s: getOrZero(%s).%[2]s}", name, tokenField, p.name)
	} else if p.goType == "[]byte" {
		return fmt.Sprintf("slices.Clone(%s)", p.name) // gobind frees the argument when the call returns.
	} else if p.goType == "uint64" {
		return fmt.Sprintf("uint64(%s)", p.name)
	} else if w.translateType(p.goType) != p.goType {
		return fmt.Sprintf("binding.%s(%s)", p.goType, p.name)
	}
	return p.name
}

func (w mobileWriter) writeCall(c call) {
	var parameters, arguments []string
	cancellation := "nil"
	if c.hasContext {
		parameters, arguments, cancellation = []string{"cancellation *Cancellation"}, []string{"ctx"}, "cancellation"
	}
	for _, p := range c.parameters {
		parameters, arguments = append(parameters, p.name+" "+w.translateType(p.goType)), append(arguments, w.convertArgument(p))
	}
	signature := fmt.Sprintf("func (d *Device) %s(%s)", c.name, strings.Join(parameters, ", "))
	opening := fmt.Sprintf("d.runCall(%s, func(ctx context.Context, opened *binding.Device) error {", cancellation)
	invocation := fmt.Sprintf("opened.%s(%s)", c.name, strings.Join(arguments, ", "))
	w.writeLine("")
	w.writeComment(c.comment)
	if c.resultType == "" {
		w.writeLine("%s error {\nreturn %s\nreturn %s\n})\n}", signature, opening, invocation)
		return
	}
	w.writeLine("%s (result %s, err error) {\nerr = %s", signature, w.translateType(c.resultType), opening)
	w.writeLine("value, err := %s\nif err == nil {\nresult = %s\n}", invocation, w.convertResult("value", c.resultType))
	w.writeLine("return err\n})\nreturn result, err\n}")
}

func (w mobileWriter) writeRecord(r record) {
	w.writeLine("")
	w.writeComment(r.comment)
	w.writeLine("type %s struct {", r.name)
	for _, field := range r.fields {
		w.writeComment(field.comment)
		w.writeLine("%s %s", field.name, w.translateType(field.goType))
	}
	w.writeLine("}\n\nfunc convert%[1]s(source *binding.%[1]s) *%[1]s {\nif source == nil {\nreturn nil\n}\nreturn &%[1]s{", r.name)
	for _, field := range r.fields {
		w.writeLine("%s: %s,", field.name, w.convertResult("source."+field.name, field.goType))
	}
	w.writeLine("}\n}")
}
