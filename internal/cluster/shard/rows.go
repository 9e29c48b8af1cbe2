package shard

// RowFunc receives rows in ascending key order. Its arguments are valid only during the call.
type RowFunc func(key, value []byte) error

// CopyRows passes every row of source to writeRow, and stops at the first error.
func CopyRows(source Reader, writeRow RowFunc) (err error) {
	source.Scan(nil, nil, func(key, value []byte) bool {
		err = writeRow(key, value)
		return err == nil
	})
	return err
}
