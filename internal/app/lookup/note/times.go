package note

import (
	"strconv"
	"strings"

	"harborline/internal/content/vault"
)

// TimesPerPage keeps a page small, since it is written again with each change.
const TimesPerPage = 32

// Times is a page of one device's word on when it changed who has access to a scope.
// The records have no times, so that hosts keep none.
type Times struct {
	Page    int    `cbor:"1,keyasint"`
	Records []Time `cbor:"2,keyasint"`
}

// Time is when one record was made.
type Time struct {
	_      struct{} `cbor:",toarray"`
	Record ShortID
	Unix   int64
}

// ShortID is the start of a record's ID.
type ShortID [12]byte

// Topic implements [Note].
func (t Times) Topic() string { return vault.TimesTopic + strconv.Itoa(t.Page) }

// IsTimes reports whether a topic is that of a page of times.
func IsTimes(topic string) bool { return strings.HasPrefix(topic, vault.TimesTopic) }
