package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// printResult prints message with --json, and otherwise rows as a table.
func (s *clientSession) printResult(message proto.Message, rows [][]any) error {
	if s.useJSON {
		return s.printJSON(convertProtoMessage(message))
	}
	return s.printTable(rows)
}

func (s *clientSession) printJSON(value any) error { return json.NewEncoder(s.output).Encode(value) }

// printTable quotes each cell that holds a character which a terminal would not show as text.
func (s *clientSession) printTable(rows [][]any) error {
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, value := range row {
			cells[index] = fmt.Sprint(value)
			if !utf8.ValidString(cells[index]) || strings.ContainsFunc(cells[index], func(r rune) bool { return !strconv.IsGraphic(r) }) {
				cells[index] = strconv.QuoteToGraphic(cells[index])
			}
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// convertProtoMessage returns every field of message for JSON encoding. Unlike protojson, it writes
// bytes in hexadecimal, as the commands accept them, and 64-bit integers as numbers.
func convertProtoMessage(message proto.Message) map[string]any {
	reflection, object := message.ProtoReflect(), map[string]any{}
	fields := reflection.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !field.HasOptionalKeyword() || reflection.Has(field) {
			object[field.TextName()] = convertProtoValue(field, reflection.Get(field))
		}
	}
	return object
}

func convertProtoValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch typed := value.Interface().(type) {
	case protoreflect.List:
		elements := make([]any, typed.Len())
		for index := range elements {
			elements[index] = convertProtoValue(field, typed.Get(index))
		}
		return elements
	case protoreflect.Message:
		return convertProtoMessage(typed.Interface())
	case protoreflect.EnumNumber:
		if descriptor := field.Enum().Values().ByNumber(typed); descriptor != nil {
			return descriptor.Name()
		}
	case []byte:
		return hex.EncodeToString(typed)
	}
	return value.Interface()
}

func formatUnixMilliseconds(unixMs int64) string {
	return time.UnixMilli(unixMs).UTC().Format(time.RFC3339)
}

func formatEnumValue(value fmt.Stringer) string {
	return strings.ReplaceAll(strings.ToLower(value.String()), "_", " ")
}

func abbreviateDeviceKey(key []byte) string { return fmt.Sprintf("%.6x", key) }
