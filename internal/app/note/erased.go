package note

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/content/vault"
)

// MaxErasedFiles keeps an [ErasedFiles] within a note's size.
const MaxErasedFiles = 512

// ErasedFiles lets an import or a new synced folder on any device know the files whose documents one device has erased.
type ErasedFiles struct {
	// Stamps has the latest last.
	Stamps []FileStamp `cbor:"1,keyasint"`
}

// Topic implements [Note].
func (ErasedFiles) Topic() string { return "erased-files" }

// FileStamp is the end of a hash of a file's size and date. It depends on no name and no content, since later readers could test guesses at those.
type FileStamp uint32

// StampOf returns a file's stamp.
func StampOf(size int64, dated time.Time) FileStamp {
	return FileStamp(xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(size)), uint64(dated.UnixNano()))))
}

// ErasedStamps returns the stamps that any device has noted in a scope. A false one only makes a file wait for its user.
func ErasedStamps(v *vault.Vault, in vault.Scope) (map[FileStamp]bool, error) {
	stamps := map[FileStamp]bool{}
	return stamps, v.EachNote(in, ErasedFiles{}.Topic(), func(n vault.Note) {
		erased, _ := Unmarshal[ErasedFiles](n.Value) // One that is malformed names no file.
		for _, stamp := range erased.Stamps {
			stamps[stamp] = true
		}
	})
}
