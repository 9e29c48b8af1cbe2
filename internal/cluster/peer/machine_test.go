package peer

import "testing"

// Two machines that start from one volume snapshot have the same generation.
func TestPeersAgreeOnOneOfTwoMachinesWithEqualGenerations(t *testing.T) {
	refused, accepted := machine{"10.0.0.1:7000", 5}, machine{"10.0.0.2:7000", 5}
	for _, contacts := range [][]machine{{refused, accepted}, {accepted, refused}} {
		var registry machineRegistry
		for _, contact := range contacts {
			_ = registry.recordContact(3, contact)
		}
		if registry.recordContact(3, refused) == nil || registry.recordContact(3, accepted) != nil {
			t.Errorf("after contacts %v, expected only %v to be accepted", contacts, accepted)
		}
	}
}

func TestRegisteredMachineIsPreferredAmongEqualGenerations(t *testing.T) {
	accepted, refused := machine{"10.0.0.1:7000", 5}, machine{"10.0.0.2:7000", 5}
	for _, contacts := range [][]machine{{refused, accepted}, {accepted, refused}} {
		registry := machineRegistry{getRegisteredAddress: func(NodeID) string { return accepted.address }}
		for _, contact := range contacts {
			_ = registry.recordContact(3, contact)
		}
		if registry.recordContact(3, refused) == nil || registry.recordContact(3, accepted) != nil {
			t.Errorf("after contacts %v, expected only %v to be accepted", contacts, accepted)
		}
	}
}
