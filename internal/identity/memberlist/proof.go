package memberlist

import (
	"fmt"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Proof is what a suspension shows to someone who knows only the list's ID. It cannot show that its signers
// were still keepers, so a host makes one only of a suspension that counts in its own copy.
type Proof struct {
	List   ID
	Person identity.PersonID
	Number uint64
}

// Prove encodes a person's last suspension, after the charters that lead to it. It returns nil if there is none.
func (l *List) Prove(person identity.PersonID) []byte {
	e := l.suspended[person]
	if e == nil {
		return nil
	}
	var line [][]byte
	for _, charter := range l.charters[:l.indexOf(e.Under)+1] {
		line = append(line, charter.Bare().raw)
	}
	return codec.Marshal(append(line, e.raw))
}

// ParseProof reads what Prove wrote, and checks all of it.
func ParseProof(raw []byte) (Proof, error) { return parseProof(raw, Parse) }

// ParseTrustedProof is ParseProof for one that this peer verified before storing it.
func ParseTrustedProof(raw []byte) (Proof, error) { return parseProof(raw, ParseTrusted) }

func parseProof(raw []byte, parse func([]byte) (*Entry, error)) (proof Proof, _ error) {
	var line [][]byte
	if err := codec.Unmarshal(raw, &line); err != nil || len(line) < 2 || len(line) > MaxCharters+1 {
		return proof, malformed("a proof is some charters and a suspension")
	}
	var last *Entry
	for i, one := range line {
		e, err := parse(one)
		switch {
		case err != nil:
		case (e.Kind == Suspension) != (i == len(line)-1) || e.Kind == Listing || len(e.kept) > 0:
			err = malformed("a proof is some bare charters and a suspension")
		case i == 0:
			proof.List, err = e.id, checkFirst(e)
		default:
			err = checkFollows(e, last)
		}
		if last = e; err != nil {
			return Proof{}, fmt.Errorf("entry %d of a proof: %w", i+1, err)
		}
	}
	proof.Person, proof.Number = last.Person, last.Number
	return proof, nil
}
