package mls

import (
	"cmp"
	"slices"

	"korvel.example/korvel/mls/wire"
)

// ComponentID identifies an application component (draft-ietf-mls-extensions-11).
type ComponentID uint16

// The components that this package interprets.
const (
	ComponentAppComponents ComponentID = 1
	ComponentSafeAAD       ComponentID = 2
	ComponentLastResort    ComponentID = 4
)

// ComponentData is the data of one component.
type ComponentData struct {
	ID   ComponentID
	Data []byte
}

// Components is a list in strictly increasing order of ID. It is the content of
// both an app_data_dictionary extension and a SafeAAD structure.
type Components []ComponentData

// Marshal returns the AppDataDictionary or SafeAAD encoding.
func (c Components) Marshal() []byte {
	return wire.AppendList(nil, c, func(component ComponentData, dst []byte) []byte {
		return wire.AppendVector(wire.AppendUint16(dst, component.ID), component.Data)
	})
}

// ParseComponents decodes an AppDataDictionary or SafeAAD and checks its order.
func ParseComponents(data []byte) (Components, error) {
	return wire.Parse("component list", data, func(d *wire.Decoder) (components Components) {
		d.ReadList(func() {
			component := ComponentData{ComponentID(d.ReadUint16()), d.ReadVector()}
			if count := len(components); count > 0 && components[count-1].ID >= component.ID {
				d.Fail(ErrMalformed, "component %#04x is duplicated or out of order", component.ID)
			}
			components = append(components, component)
		})
		return components
	})
}

func (c Components) findIndex(id ComponentID) (int, bool) {
	return slices.BinarySearchFunc(c, id, func(component ComponentData, id ComponentID) int {
		return cmp.Compare(component.ID, id)
	})
}

// Find returns the data of component id.
func (c Components) Find(id ComponentID) ([]byte, bool) {
	if index, found := c.findIndex(id); found {
		return c[index].Data, true
	}
	return nil, false
}

// With returns a copy of c in which component id has the given data.
func (c Components) With(id ComponentID, data []byte) Components {
	result := slices.Clone(c)
	index, found := c.findIndex(id)
	if !found {
		return slices.Insert(result, index, ComponentData{id, data})
	}
	result[index].Data = data
	return result
}

func (e Extensions) parseDictionary() (Components, error) {
	data, found := e.Find(ExtensionAppDataDictionary)
	if !found {
		return nil, nil
	}
	return ParseComponents(data)
}

// FindComponent returns the data of component id in the app_data_dictionary
// extension. A malformed dictionary, which validation rejects, has no entries.
func (e Extensions) FindComponent(id ComponentID) ([]byte, bool) {
	dictionary, _ := e.parseDictionary()
	return dictionary.Find(id)
}

// WithComponent returns a copy of e whose app_data_dictionary maps id to data.
func (e Extensions) WithComponent(id ComponentID, data []byte) Extensions {
	dictionary, _ := e.parseDictionary()
	return e.With(Extension{ExtensionAppDataDictionary, dictionary.With(id, data).Marshal()})
}

// WithListedComponent returns a copy of e in which list, ComponentAppComponents
// or ComponentSafeAAD, contains id. A LeafNode or GroupContext must list in
// ComponentAppComponents each other component that it carries.
func (e Extensions) WithListedComponent(list, id ComponentID) Extensions {
	dictionary, _ := e.parseDictionary()
	ids, _ := dictionary.parseList(list)
	if !slices.Contains(ids, id) {
		ids = append(ids, id)
	}
	return e.WithComponent(list, appendUint16List(nil, ids))
}

// parseList decodes the ComponentsList of component id. An absent list is empty.
func (c Components) parseList(id ComponentID) ([]ComponentID, error) {
	data, found := c.Find(id)
	if !found {
		return nil, nil
	}
	return wire.Parse("ComponentsList", data, readUint16List[ComponentID])
}
