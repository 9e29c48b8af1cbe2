// Package devicelist reads the help desk's files of users with devices or recovery codes, and selects a device by its
// name or ID. The command and the console share it.
package devicelist

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// MaxFileBytes is the size limit of a file.
const MaxFileBytes = 16 << 20

// The names of the column beside "user".
const (
	DeviceColumn = "device"
	CodeColumn   = "code"
)

// List is the content of a file.
type List struct {
	Rows []*korvelv1.ListRow `json:"rows"`
	// Lines has the line number of each row.
	Lines []int `json:"lines"`
}

// columns holds the field indexes of a file.
type columns struct{ user, value, count int }

// parseHeader reports whether fields has the names "user" and valueColumn.
func parseHeader(fields []string, valueColumn string) (columns, bool) {
	findColumn := func(name string) int {
		return slices.IndexFunc(fields, func(field string) bool { return strings.EqualFold(field, name) })
	}
	header := columns{findColumn("user"), findColumn(valueColumn), len(fields)}
	return header, header.user >= 0 && header.value >= 0
}

// parseRow returns nil if a value is missing or lies beyond the columns.
func (c columns) parseRow(fields []string) *korvelv1.ListRow {
	if len(fields) <= max(c.user, c.value) || fields[c.user] == "" || fields[c.value] == "" ||
		strings.Join(fields[min(c.count, len(fields)):], "") != "" {
		return nil
	}
	return &korvelv1.ListRow{User: fields[c.user], Value: fields[c.value]}
}

// separators are those with which spreadsheets save a table as text.
const separators = ",;\t"

func newListReader(text []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	// TrimLeadingSpace would also drop the empty fields between tabs.
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// readFields returns the next row that is not empty, without surrounding spaces.
func readFields(reader *csv.Reader) (fields []string, err error) {
	for err == nil && strings.Join(fields, "") == "" {
		fields, err = reader.Read()
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
	}
	return fields, err
}

// openList returns a reader of the rows after the header, which may follow title rows of one
// cell. The separator is the one with which there is a header, or else the first in text.
func openList(text []byte, valueColumn string) (*csv.Reader, columns) {
	for _, separator := range separators {
		reader := newListReader(text, separator)
		fields, err := readFields(reader)
		for err == nil && strings.Join(fields[1:], "") == "" {
			fields, err = readFields(reader)
		}
		if header, isHeader := parseHeader(fields, valueColumn); isHeader && err == nil {
			return reader, header
		}
	}
	separator := ','
	if index := bytes.IndexAny(text, separators); index >= 0 {
		separator = rune(text[index])
	}
	return newListReader(text, separator), columns{user: 0, value: 1, count: 2}
}

func decodeText(content []byte) ([]byte, error) {
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("the file exceeds %d bytes", MaxFileBytes)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil || !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New(`the text is not UTF-8; save it as "CSV UTF-8"`)
	}
	// The spreadsheet format "CSV (Macintosh)" ends rows with a lone carriage return.
	return []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))), nil
}

// Parse reads CSV rows of a user and a value, or of the columns that a header names. Any invalid row fails the whole file.
func Parse(content []byte, valueColumn string) (*List, error) {
	text, err := decodeText(content)
	if err != nil {
		return nil, err
	}
	list := &List{}
	reader, header := openList(text, valueColumn)
	for len(list.Rows) <= korvelv1.MaxListRows {
		fields, err := readFields(reader)
		if errors.Is(err, io.EOF) && len(list.Rows) == 0 {
			return nil, fmt.Errorf("the file lists no %s", valueColumn)
		} else if errors.Is(err, io.EOF) {
			return list, nil
		} else if err != nil {
			return nil, err
		}
		row := header.parseRow(fields)
		line, _ := reader.FieldPos(0)
		if row == nil {
			return nil, fmt.Errorf("line %d is %.80q, expected user and %s, separated by %q; other columns need a header with those two names",
				line, strings.Join(fields, string(reader.Comma)), valueColumn, reader.Comma)
		}
		list.Rows, list.Lines = append(list.Rows, row), append(list.Lines, line)
	}
	return nil, fmt.Errorf("the file has more than %d rows; split it", korvelv1.MaxListRows)
}
