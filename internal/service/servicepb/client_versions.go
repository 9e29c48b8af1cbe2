package servicepb

// FindOutdatedUsers is a method of account shards.
var FindOutdatedUsers = NewStub[ClientVersionQuery, ClientVersionResult](FirstServiceMethod + 57)
