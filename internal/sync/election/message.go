package election

import (
	"encoding/binary"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
)

// Step is a kind of message.
type Step uint8

// The steps of a round.
const (
	// Call asks for a promise.
	Call Step = iota + 1
	// Outbid answers that the sender has promised Round already.
	Outbid
	// Promise has the Hosts that the sender last signed, and the round that it SignedIn.
	Promise
	// Check asks whether that promise stands, and Holds says so.
	Check
	Holds
	// Propose asks for a signature of Hosts.
	Propose
	// Signed has those Hosts and the Signature.
	Signed
)

// Message is what one host tells another.
type Message struct {
	Step Step
	// After is the roster whose hosts are choosing.
	After           authority.RosterID
	Round, SignedIn uint64
	// Proven is set in the promise of a host that is.
	Proven    bool
	Hosts     []identity.DeviceID
	Signature [64]byte
}

// AppendTo encodes the message.
func (m Message) AppendTo(b []byte) []byte {
	b = Pledge{m.After, m.Round, m.SignedIn, m.Hosts}.AppendTo(append(b, byte(m.Step)))
	return append(flat.AppendBool(b, m.Proven), m.Signature[:]...)
}

// ReadMessage decodes one.
func ReadMessage(r *flat.Reader) Message {
	step, p := Step(r.Uint8()), ReadPledge(r)
	m := Message{Step: step, After: p.After, Round: p.Promised, SignedIn: p.SignedIn, Hosts: p.Hosts, Proven: r.Bool()}
	copy(m.Signature[:], r.Take(len(m.Signature)))
	return m
}

// Pledge is what a host has given its word for in one election. It outlasts a restart.
type Pledge struct {
	After authority.RosterID
	// Promised is the only round in which it may sign.
	Promised uint64
	// SignedIn is the last in which it did, or zero, and Hosts the list that it signed.
	SignedIn uint64
	Hosts    []identity.DeviceID
}

// AppendTo encodes the pledge.
func (p Pledge) AppendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(flat.AppendKey(b, p.After), p.Promised), p.SignedIn)
	return flat.AppendKeys(b, p.Hosts)
}

// ReadPledge decodes one.
func ReadPledge(r *flat.Reader) Pledge {
	return Pledge{After: r.Key(), Promised: r.Uint64(), SignedIn: r.Uint64(), Hosts: flat.Keys[identity.DeviceID](r)}
}
