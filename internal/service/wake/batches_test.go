package wake

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestManyRefusedUsersBlockNoOther(t *testing.T) {
	const refusedCount = splitCount - 1 // So one post is accepted, whatever the order.
	var users []string
	for index := range splitCount * splitCount {
		users = append(users, fmt.Sprint(index < refusedCount, index))
	}
	failed := postBatches(users, func(batch []string) error {
		if slices.ContainsFunc(batch, func(user string) bool { return strings.HasPrefix(user, "true") }) {
			return errors.New("status 400")
		}
		return nil
	})
	if len(failed) != refusedCount {
		t.Errorf("%d users failed, expected %d", len(failed), refusedCount)
	}
}
