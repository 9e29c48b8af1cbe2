package servicepb

// FindSentMessages is a method of group shards.
var FindSentMessages = NewStub[SentMessageQuery, SentMessageResult](FirstServiceMethod + 27)

// IsExhausted reports whether a search must stop.
func (b *SearchBudget) IsExhausted() bool { return b.GetMessageCount() <= 0 || b.GetReadBytes() <= 0 }
