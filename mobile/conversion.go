package mobile

import "korvel.example/korvel/internal/binding"

// getItem checks index, since a panic would end the application's process.
func getItem[T any](items []T, index int) (item T, err error) {
	if index < 0 || index >= len(items) {
		return item, addErrorCode(binding.NewArgumentError("index %d is out of range for %d items", index, len(items)))
	}
	return items[index], nil
}

// getOrZero dereferences an argument that may be null.
func getOrZero[T any](pointer *T) (value T) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
