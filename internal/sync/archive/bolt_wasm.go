package archive

import "errors"

// Available is false, since bbolt maps its file and does not build for WebAssembly.
const Available = false

// These are what the package would need of it.
type (
	database interface {
		View(func(transaction) error) error
		Update(func(transaction) error) error
		Close() error
	}
	transaction interface {
		Size() int64
		Bucket(name []byte) bucket
		CreateBucket(name []byte) (bucket, error)
	}
	bucket interface {
		Get(key []byte) []byte
		Put(key, value []byte) error
		Delete(key []byte) error
	}
)

func (*file) scrub() error { return errors.ErrUnsupported }

func openDatabase(string, bool) (database, error) { return nil, errors.ErrUnsupported }
