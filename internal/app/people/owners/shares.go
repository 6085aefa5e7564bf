package owners

import (
	"crypto/rand"
	"maps"
	"slices"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"harborline/internal/app/local/links"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

const (
	sharePrefix = "hlshare1"
	shareInfo   = "harborline share of a standby owner"
)

// share is one of Shamir's shares of a standby owner's secret, with what it takes to find the space.
type share struct {
	Link    links.Link        `cbor:"1,keyasint"`
	Name    string            `cbor:"2,keyasint"`
	Standby identity.PersonID `cbor:"3,keyasint"`
	Need    uint              `cbor:"4,keyasint"`
	Index   uint64            `cbor:"5,keyasint"`
	Value   []byte            `cbor:"6,keyasint"`
}

// standby is an owner that nobody is, until enough trustees bring their shares together.
type standby struct {
	key    *identity.Recovery
	device *identity.Device
}

func standbyOf(secret group.Scalar) standby {
	raw, _ := secret.MarshalBinary() // a scalar always encodes
	key := identity.RecoveryFromSeed([32]byte(raw))
	return standby{key, identity.DeviceFromSeed(key, [32]byte(raw))}
}

// newStandby makes a standby owner, and n shares of it that are otherwise like model.
func newStandby(model share, n int) (standby, []share) {
	secret := group.Ristretto255.RandomNonZeroScalar(rand.Reader)
	made, sharing := standbyOf(secret), secretsharing.New(rand.Reader, model.Need-1, secret)
	shares := slices.Repeat([]share{model}, n)
	for i := range shares {
		s := &shares[i]
		s.Standby, s.Index = made.key.Person(), uint64(i+1)
		s.Value, _ = sharing.ShareWithID(group.Ristretto255.NewScalar().SetUint64(s.Index)).Value.MarshalBinary() // likewise
	}
	return made, shares
}

// combine returns the standby owner that some shares are of.
func combine(shares []share) (standby, error) {
	first, altered := shares[0], schema.Errorf(schema.CodeInvalid, "one of the shares has been altered").WithHint("try other trustees' shares")
	points := map[uint64]secretsharing.Share{}
	for _, s := range shares {
		point := secretsharing.Share{ID: group.Ristretto255.NewScalar().SetUint64(s.Index), Value: group.Ristretto255.NewScalar()}
		if s.Standby != first.Standby {
			return standby{}, schema.Errorf(schema.CodeInvalid, "those shares are of different spaces, or were made at different times").WithHint("use only the latest shares of one space")
		}
		if s.Need == 0 || len(s.Value) != 32 || point.Value.UnmarshalBinary(s.Value) != nil {
			return standby{}, altered
		}
		points[s.Index] = point
	}
	if uint(len(points)) < first.Need {
		return standby{}, schema.Errorf(schema.CodeForbidden, "nothing was changed: it takes the shares of %d trustees, and you have given %d", first.Need, len(points)).
			WithHint("each passes theirs to you with `harborline owner approve SHARE --heir YOU`; then give them all at once")
	}
	secret, err := secretsharing.Recover(first.Need-1, slices.Collect(maps.Values(points)))
	if err != nil || standbyOf(secret).key.Person() != first.Standby {
		return standby{}, altered
	}
	return standbyOf(secret), nil
}

// sealTo returns the share as a text that only a person's recovery secret opens.
func (s share) sealTo(card identity.Card) (string, error) {
	sealed, err := identity.Seal(card.Live()[0].RecoveryKey(), []byte(shareInfo), codec.Marshal(s))
	return codec.Armor(sharePrefix, sealed), err
}

func isShare(text string) bool { return codec.Mentions(sharePrefix, text) }

func openShares(key *identity.Recovery, texts []string) ([]share, error) {
	found, err := findAll(sharePrefix, "a share of a source's space", texts)
	shares := make([]share, len(found))
	for i, sealed := range found {
		raw, err := key.Open([]byte(shareInfo), sealed)
		if err != nil {
			return nil, schema.Errorf(schema.CodeForbidden, "that share is for someone else").
				WithHint("a trustee passes theirs to you with `harborline owner approve SHARE --heir YOU`")
		}
		if codec.Unmarshal(raw, &shares[i]) != nil || shares[i].Link.Check() != nil {
			return nil, schema.Errorf(schema.CodeInvalid, "the share has been altered")
		}
	}
	return shares, err
}
