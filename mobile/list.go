package mobile

// StringList is a list of user or group IDs, since gobind binds no []string. It is not safe for concurrent use.
type StringList struct{ items []string }

// Add appends item.
func (l *StringList) Add(item string) { l.items = append(l.items, item) }

// Size returns the number of items.
func (l *StringList) Size() int { return len(l.items) }

// Get returns the item at index.
func (l *StringList) Get(index int) (string, error) {
	return convertItem(l.items, index, func(item string) string { return item })
}

// convertItem checks index, since a panic would end the application's process.
func convertItem[S, T any](items []S, index int, convert func(S) T) (item T, err error) {
	if index < 0 || index >= len(items) {
		return item, addErrorCode(newArgumentError("index %d is out of range for %d items", index, len(items)))
	}
	return convert(items[index]), nil
}
