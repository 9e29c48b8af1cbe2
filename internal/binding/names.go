package binding

import "strings"

// FormatJavaScriptName returns the name that a call, a parameter or a field has in JavaScript, such as groupId for GroupID.
func FormatJavaScriptName(goName string) string {
	name := strings.ReplaceAll(goName, "ID", "Id")
	return strings.ToLower(name[:1]) + name[1:]
}
