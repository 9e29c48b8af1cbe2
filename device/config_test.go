package device

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
)

func TestConfigHasEverySettingOfTheEngineExceptHooks(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[engine.Config]()) {
		if _, isPublic := reflect.TypeFor[Config]().FieldByName(field.Name); isPublic == (field.Name == "Hooks") {
			t.Errorf("Config has the field %s: %t, expected %t", field.Name, isPublic, !isPublic)
		}
	}
}

func TestEveryStartNeedsOneChoiceOfStore(t *testing.T) {
	for _, config := range []Config{{}, {Store: store.NewMemory(), DisableStore: true}} {
		_, enrolErr := Enrol(t.Context(), config)
		_, recoverErr := Recover(t.Context(), config)
		_, linkErr := BeginLink(t.Context(), config)
		_, openErr := Open(config)
		for _, err := range []error{enrolErr, recoverErr, linkErr, openErr} {
			if !errors.Is(err, ErrInvalidArgument) || !strings.Contains(err.Error(), "Config.Store") {
				t.Errorf("the start returned %v, expected ErrInvalidArgument for Config.Store", err)
			}
		}
	}
}
