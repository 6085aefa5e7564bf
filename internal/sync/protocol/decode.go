package protocol

import (
	"errors"
	"fmt"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/election"
	"harborline/internal/sync/item"
)

// ErrMalformed is wrapped by every refusal of a frame.
var ErrMalformed = errors.New("malformed frame")

// ErrUnknownType reports a message that this release does not know and may not skip.
var ErrUnknownType = errors.New("unknown type")

// Decode reads one frame. The message keeps parts of it. A refusal still names the channel.
func Decode(frame []byte) (Channel, Message, error) {
	d := decoder{Reader: flat.NewReader(frame)}
	t, ch := tag(d.Uint8()), Channel(d.Uint32())
	m := d.message(t)
	if extensible(m) {
		d.Rest()
	}
	if d.err == nil && !d.Done() {
		d.err = errors.New("truncated, or followed by other bytes")
	}
	if d.err != nil {
		return ch, nil, fmt.Errorf("%w of type %d: %w", ErrMalformed, t, d.err)
	}
	return ch, m, nil
}

type decoder struct {
	flat.Reader
	err error
}

func (d *decoder) message(t tag) Message {
	switch t {
	case tagHello:
		m := &Hello{Spare: d.Uint16(), Chain: d.Rest()}
		d.limit("bytes of chain", len(m.Chain), MaxChain)
		return m
	case tagBeat:
		return &Beat{}
	case tagPing:
		return &Ping{}
	case tagPong:
		return &Pong{}
	case tagOpen:
		m := &Open{Space: d.Key(), Mode: d.mode(), Standing: Standing(d.Uint32())}
		copy(m.Summary[:], d.Take(len(m.Summary)))
		return m
	case tagSame:
		return &Same{Standing: Standing(d.Uint32())}
	case tagHeads:
		return &Heads{Standing: Standing(d.Uint32()), Ask: d.Bool(), Heads: d.recordIDs(item.MaxHeads), Landmarks: d.recordIDs(MaxLandmarks),
			BeforeGrants: d.recordIDs(item.MaxHeads)}
	case tagUpdate:
		return &Update{Standing: Standing(d.Uint32())}
	case tagSetMode:
		return &SetMode{Mode: d.mode()}
	case tagClose:
		return &Close{}
	case tagRecords:
		return d.records()
	case tagItem:
		return &Item{Flags: ItemFlags(d.Uint8()), Item: d.item(), Payload: d.Rest()}
	case tagEnvelopes:
		return d.envelopes()
	case tagPiece:
		return d.piece()
	case tagCompare:
		return &Compare{Set: d.set(), Instead: d.Bool(), Doubts: Doubts{d.Uint32(), d.Uint32()}, Data: d.Rest()}
	case tagCompared:
		return &Compared{Set: d.set(), Ask: d.Bool(), Outdated: d.Bool(), Doubts: Doubts{d.Uint32(), d.Uint32()}}
	case tagHint:
		return &Hint{Scope: d.Key(), IDs: d.ids()}
	case tagComing:
		return &Coming{Scope: d.Key(), IDs: d.ids()}
	case tagSkip:
		return &Skip{Scope: d.Key(), IDs: d.ids()}
	case tagWant:
		return &Want{MayBeBare: d.Bool(), IDs: d.ids()}
	case tagWantBlobs:
		return &WantBlobs{Priority: d.priority(), IDs: d.ids()}
	case tagNoBlobs:
		return &NoBlobs{IDs: d.ids()}
	case tagPreview:
		return d.preview()
	case tagWantPreview:
		return &WantPreview{Scope: d.Key(), Round: d.Uint8()}
	case tagWantHistory:
		return &WantHistory{Resource: d.Key()}
	case tagWantAhead:
		return &WantAhead{Resource: d.Key(), IDs: d.ids()}
	case tagConfirm:
		return &Confirm{Scope: d.Key(), Relay: d.Bool(), Unhurried: d.Bool(), IDs: d.ids()}
	case tagDated:
		return d.dated()
	case tagRunKey:
		return &RunKey{Key: d.Key()}
	case tagEvidence:
		return d.evidence()
	case tagReceipt:
		return &Receipt{Copies: Copies(d.Uint8()), IDs: d.ids()}
	case tagWantKeys:
		return &WantKeys{Scope: d.Key(), Device: d.Key(), Again: d.Bool(), Useless: d.Bool(), Epochs: d.ids()}
	case tagFetch:
		return &Fetch{Request: d.Uint32(), Resource: d.Key(), Blob: d.Key()}
	case tagBlob:
		return &Blob{Request: d.Uint32(), Item: d.item(), Data: d.Rest()}
	case tagReadPublic:
		return d.readPublic()
	case tagPublic:
		return d.public()
	case tagProgress:
		return d.progress()
	case tagReached:
		return d.reached()
	case tagRenew:
		return &Renew{Ask: d.Uint8()}
	case tagRenewed:
		return d.renewed()
	case tagCheck:
		return &Check{Cuts: d.recordIDs(MaxRecords), Changes: d.recordIDs(MaxRecords)}
	case tagChecked:
		return d.checked()
	case tagWantVotes:
		return d.wantVotes()
	case tagVotes:
		return d.votes()
	case tagVoids:
		return &Voids{IDs: d.recordIDs(MaxRecords)}
	case tagLineage:
		return &Lineage{Roster: d.Rest()}
	case tagElection:
		return &Election{election.ReadMessage(&d.Reader)}
	case tagMotion:
		return &Motion{Raw: d.Rest()}
	case tagApproval:
		m := new(Approval)
		copy(m.Signature[:], d.Take(len(m.Signature)))
		return m
	case tagDismiss:
		return &Dismiss{IDs: d.recordIDs(MaxRecords)}
	case tagFeedFrom:
		return &FeedFrom{Carrier: d.Key(), Failed: d.Key()}
	case tagForward:
		return &Forward{To: d.Key(), Priority: d.priority(), IDs: d.ids()}
	case tagUnforward:
		return &Unforward{To: d.Key(), IDs: d.ids()}
	case tagAskWhen:
		return &AskWhen{Made: d.Key(), Sent: clocks.ReadMoment(&d.Reader)}
	case tagMadeWhen:
		return d.madeWhen()
	case tagMet:
		return d.met()
	case tagClock:
		return d.clock()
	case tagCarry:
		return &Carry{Copies: d.Uint32()}
	case tagLoad:
		return &Load{Capacity: d.Uint64(), Taken: d.Uint64(), Copies: d.Uint32(), StandingBy: d.Uint32()}
	case tagAbsent:
		return &Absent{Request: d.Uint32()}
	}
	if t >= firstSkippable {
		return &Unknown{Type: uint8(t), Body: d.Rest()}
	}
	d.err = ErrUnknownType
	return nil
}

func (d *decoder) limit(what string, n, most int) {
	if n > most {
		d.err = fmt.Errorf("%d %s, over the limit of %d", n, what, most)
	}
}

func (d *decoder) mode() Mode {
	m := Mode(d.Uint8())
	d.limit("as the mode", int(m), int(Feed))
	return m
}

func (d *decoder) set() Set { return Set{Scope: d.Key(), Envelopes: d.Bool()} }

func (d *decoder) ids() []item.ID {
	ids := flat.Keys[item.ID](&d.Reader)
	d.limit("item IDs", len(ids), MaxIDs)
	return ids
}

func (d *decoder) recordIDs(most int) []authority.RecordID {
	ids := flat.Keys[authority.RecordID](&d.Reader)
	d.limit("record IDs", len(ids), most)
	return ids
}

func (d *decoder) item() *item.Item {
	it, err := item.Parse(d.Bytes())
	if err != nil {
		d.err = err
	}
	return it
}
