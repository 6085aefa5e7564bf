package item

import (
	"encoding/binary"
	"fmt"
	"time"

	"harborline/internal/base/flat"
)

// Extent is how much an erasure destroys.
type Extent uint8

// The extents.
const (
	// Listed destroys the order's targets.
	Listed Extent = iota + 1
	// Thinned is Listed for upkeep, which nobody waits for.
	Thinned
	// WholeDocument destroys every item of a resource, those still to come included.
	WholeDocument
	// WholeScope does so for every resource of the scope.
	WholeScope
	// Missing destroys nothing. Its targets were listed once and no host has them, so later versions go on without them.
	Missing
)

// Lists reports whether an order of this extent has targets.
func (e Extent) Lists() bool { return e == Listed || e == Thinned || e == Missing }

// Order is what an Erasure asks for.
type Order struct {
	Extent Extent
	// Nonce picks the resource. It is zero for WholeScope.
	Nonce [32]byte
	// Targets are empty unless the extent lists them.
	Targets []Target
	// Spared are the versions that build on a target or that it was kept for, and whose blobs the author has seen to.
	Spared []ID
	// Kept are the parts that stay, and that only targets name. The spared versions may use them, and the parts that they name in turn.
	Kept []ID
	// Heritable lets the order outlast new terms that leave its signer the right. Release 0.4.0 called an order
	// refused in that case and signed nothing to say so. Its orders lack this, and so stay refused.
	Heritable bool
	// Final makes the order win over work that had not seen it. Releases up to 0.5.0 let such work stand,
	// and it may have been in use ever since. Their orders lack this.
	Final bool
	// Guessed, with Missing, says that a target's true parents are only known to be among those given, or their ancestors.
	Guessed bool
	Joint
}

// Joint ties together the erasures of one request, so that a refusal destroys nothing. The last to be signed is their leader.
type Joint struct {
	// Led says that the order counts only once a leader that names it is in force.
	Led bool
	// Rest are the led orders for the same document. They are judged with this one, as if it listed their targets.
	Rest []ID
	// Leads are the led orders for other resources, in any scope. Each is still judged by itself.
	Leads []ID
}

func (j Joint) isZero() bool { return !j.Led && len(j.Rest)+len(j.Leads) == 0 }

// Target is all that stays of an erased item: enough to place the versions that build on it.
type Target struct {
	ID      ID
	Parents []ID
}

// followsLast stands in a target's encoding for a list of parents that is just the target before it.
const followsLast = 0xffff

// hasKept is added to the extent of an order that has that list.
const hasKept = 0x80

// heritable is added to the extent of an order that is so.
const heritable = 0x40

// final, guessed and joint are added likewise.
const final, guessed, joint = 0x20, 0x10, 0x08

// Encode returns the sealed part of an Erasure. A run of saves costs 34 bytes for each.
func (o *Order) Encode() []byte {
	b := flat.AppendKeys(flat.AppendKey([]byte{byte(o.Extent)}, o.Nonce), o.Spared)
	if o.Heritable {
		b[0] |= heritable
	}
	if o.Final {
		b[0] |= final
	}
	if o.Guessed {
		b[0] |= guessed
	}
	if !o.isZero() {
		var led byte
		if b[0] |= joint; o.Led {
			led = 1
		}
		b = flat.AppendKeys(flat.AppendKeys(append(b, led), o.Rest), o.Leads)
	}
	if len(o.Kept) > 0 {
		b[0] |= hasKept
		b = flat.AppendKeys(b, o.Kept)
	}
	for i, t := range o.Targets {
		b = flat.AppendKey(b, t.ID)
		if i > 0 && len(t.Parents) == 1 && t.Parents[0] == o.Targets[i-1].ID {
			b = binary.BigEndian.AppendUint16(b, followsLast)
		} else {
			b = flat.AppendKeys(b, t.Parents)
		}
	}
	return b
}

var errBadOrder = fmt.Errorf("%w: an erasure's order cannot be read", ErrMalformed)

// ParseOrder reads the sealed part of an Erasure.
func ParseOrder(sealed []byte) (Order, error) {
	r := flat.NewReader(sealed)
	o := Order{Extent: Extent(r.Uint8()), Nonce: r.Key(), Spared: flat.Keys[ID](&r)}
	o.Heritable, o.Final, o.Guessed = o.Extent&heritable != 0, o.Extent&final != 0, o.Extent&guessed != 0
	if o.Extent&joint != 0 {
		led := r.Uint8()
		if o.Joint = (Joint{Led: led == 1, Rest: flat.Keys[ID](&r), Leads: flat.Keys[ID](&r)}); led > 1 || o.isZero() {
			return Order{}, errBadOrder
		}
	}
	o.Extent &^= heritable | final | guessed | joint
	if o.Extent&hasKept != 0 {
		if o.Extent, o.Kept = o.Extent&^hasKept, flat.Keys[ID](&r); len(o.Kept) == 0 || o.Extent != Listed && o.Extent != Thinned {
			return Order{}, errBadOrder
		}
	}
	for r.Len() >= len(ID{})+2 && len(o.Targets) < MaxTargets {
		t := Target{ID: r.Key()}
		switch n := int(r.Uint16()); {
		case n == followsLast && len(o.Targets) > 0:
			t.Parents = []ID{o.Targets[len(o.Targets)-1].ID}
		case n > MaxLinks:
			return Order{}, errBadOrder
		default:
			for range n {
				t.Parents = append(t.Parents, r.Key())
			}
		}
		o.Targets = append(o.Targets, t)
	}
	if !r.Done() || o.Extent < Listed || o.Extent > Missing || o.Extent.Lists() != (len(o.Targets) > 0) || o.Extent == Missing && len(o.Spared) > 0 {
		return Order{}, errBadOrder
	}
	return o, nil
}

func isOrder(sealed []byte) bool {
	_, err := ParseOrder(sealed)
	return err == nil
}

// Origin is where a blob was first carried, which is how manifests name it.
type Origin struct {
	Item  ID
	Index uint16
}

// OriginSize is what each takes in the sealed part of a Salvage.
const OriginSize = len(ID{}) + 2

// Append adds an origin to the sealed part of a Salvage.
func (o Origin) Append(sealed []byte) []byte {
	return binary.BigEndian.AppendUint16(flat.AppendKey(sealed, o.Item), o.Index)
}

// Origins returns where each blob of a document's item was first carried.
func (it *Item) Origins() []Origin {
	origins, r := make([]Origin, len(it.Blobs)), flat.NewReader(it.Sealed)
	for i := range origins {
		if origins[i] = (Origin{it.ID, uint16(i)}); it.Kind == Salvage {
			origins[i] = Origin{r.Key(), r.Uint16()}
		}
	}
	return origins
}

// BlindCopy returns the body, with no stamp, of a Salvage that has all the blobs of an item. It is for
// a peer that cannot tell which of them some versions need, and so does not say that those are whole.
func BlindCopy(of *Item, keptFor []ID) Body {
	body := Body{Kind: Salvage, Nonce: of.Nonce, Blobs: of.Blobs, Needs: keptFor[:min(len(keptFor), MaxLinks)]}
	for _, origin := range of.Origins() {
		body.Sealed = origin.Append(body.Sealed)
	}
	body.Sealed = flat.AppendKey(body.Sealed, of.ID)
	return body
}

// Blind reports whether this is a Salvage that BlindCopy made.
func (b *Body) Blind() bool {
	return b.Kind == Salvage && len(b.Sealed) == OriginSize*len(b.Blobs)+len(ID{})
}

// Copied returns the item that a blind Salvage is a copy of.
func (b *Body) Copied() ID { return ID(b.Sealed[OriginSize*len(b.Blobs):]) }

const answerDateSize = 8

// AnswerDate returns the sealed part of an item that answers erasures at some time, by its author's clock.
func AnswerDate(at time.Time) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(at.UnixNano()))
}

// AnsweredAt returns that time, or zero if the answer has none.
func (b *Body) AnsweredAt() time.Time {
	if len(b.Sealed) != answerDateSize {
		return time.Time{}
	}
	return time.Unix(0, int64(binary.BigEndian.Uint64(b.Sealed)))
}
