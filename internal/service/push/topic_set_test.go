package push

import (
	"math/rand/v2"
	"testing"
)

func TestTopicSetAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, topicCount := range []int{2, 20, 500} {
		var set topicSet
		topics, expected := make([]Topic, topicCount), map[Topic]bool{}
		for index := 1; index < topicCount; index++ {
			topics[index] = random.Uint32()
		}
		for range 5000 {
			topic, isAdded := topics[random.IntN(topicCount)], random.IntN(2) == 0
			if expected[topic] = isAdded; isAdded {
				set.addTopic(topic)
			} else {
				set.removeTopic(topic)
			}
			for _, topic := range topics {
				if set.hasTopic(topic) != expected[topic] {
					t.Fatalf("hasTopic(%d) is %t", topic, !expected[topic])
				}
			}
		}
	}
}
