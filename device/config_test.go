package device

import (
	"reflect"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
)

func TestConfigHasEverySettingOfTheEngineExceptHooks(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[deviceengine.Config]()) {
		if _, isPublic := reflect.TypeFor[Config]().FieldByName(field.Name); isPublic == (field.Name == "Hooks") {
			t.Errorf("Config has the field %s: %t, expected %t", field.Name, isPublic, !isPublic)
		}
	}
}
