package identity

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/base/codec"
)

// ErrCannotRetire reports a signer that has no say over a device.
var ErrCannotRetire = errors.New("only the device itself, a device that linked it, or the recovery file can retire a device")

const (
	retireDomain     = "retirement"
	retirementPrefix = "hlretired1"
)

// Retirement is a verified notice, good in every space, that a device and all
// the devices below it no longer act for their person. It is immutable.
type Retirement struct {
	chain  Chain
	agents []DeviceID
	raw    string
}

type retirementBody struct {
	_      struct{} `cbor:",toarray"`
	Chain  []byte
	Signer DeviceID
	Agents []DeviceID
}

func (k *keys) retire(target Chain, agents []DeviceID) (Retirement, error) {
	body := codec.Marshal(retirementBody{Chain: target.Marshal(), Signer: k.public(), Agents: codec.SortIDs(slices.Clone(agents))})
	sig := k.Sign(retireDomain, body)
	return ParseRetirement(append(body, sig[:]...))
}

// ParseRetirement decodes a notice and verifies it.
func ParseRetirement(raw []byte) (Retirement, error) {
	r, signer, err := decodeRetirement(raw, ParseChain)
	if end := len(raw) - signatureSize; err == nil && !Verify(signer, retireDomain, raw[:end], [64]byte(raw[end:])) {
		return Retirement{}, fmt.Errorf("read retirement notice: %w", ErrSignature)
	}
	return r, err
}

// ParseTrustedRetirement decodes a notice that was verified before it was stored.
func ParseTrustedRetirement(raw []byte) (Retirement, error) {
	r, _, err := decodeRetirement(raw, ParseTrustedChain)
	return r, err
}

func decodeRetirement(raw []byte, parseChain func([]byte) (Chain, error)) (r Retirement, signer DeviceID, err error) {
	end := max(0, len(raw)-signatureSize)
	var body retirementBody
	if err := codec.Unmarshal(raw[:end], &body); err != nil {
		return r, signer, fmt.Errorf("read retirement notice: %w", err)
	}
	if len(body.Agents) > MaxAgents || !codec.IsIDSet(body.Agents) {
		return r, signer, fmt.Errorf("a retirement notice names at most %d other devices, in order", MaxAgents)
	}
	chain, err := parseChain(body.Chain)
	if err != nil {
		return r, signer, fmt.Errorf("read retirement notice: %w", err)
	}
	if !chain.Answers(body.Signer) {
		return r, signer, ErrCannotRetire
	}
	return Retirement{chain, body.Agents, string(raw)}, body.Signer, nil
}

// Chain returns the retired device's chain.
func (r Retirement) Chain() Chain { return r.chain }

// Person returns whose device is retired.
func (r Retirement) Person() PersonID { return r.chain.Person() }

// Device returns the retired device.
func (r Retirement) Device() DeviceID { return r.chain.Device() }

// Retires reports whether c passes through or ends at the retired device.
func (r Retirement) Retires(c Chain) bool { return c.Contains(r.Device()) }

// Names reports whether the notice makes device an agent: one that may choose,
// in each space, which of the retired device's grants to keep.
func (r Retirement) Names(device DeviceID) bool { return slices.Contains(r.agents, device) }

// Marshal returns the encoding that ParseRetirement reads.
func (r Retirement) Marshal() []byte { return []byte(r.raw) }

// MarshalBinary lets a Retirement be a field of a CBOR value.
func (r Retirement) MarshalBinary() ([]byte, error) { return r.Marshal(), nil }

// UnmarshalBinary is ParseRetirement.
func (r *Retirement) UnmarshalBinary(raw []byte) (err error) {
	*r, err = ParseRetirement(raw)
	return err
}

// MarshalText lets a Retirement be a field of a JSON value.
func (r Retirement) MarshalText() ([]byte, error) {
	return []byte(codec.Armor(retirementPrefix, r.Marshal())), nil
}

// UnmarshalText reads and verifies what MarshalText wrote.
func (r *Retirement) UnmarshalText(text []byte) error {
	raw, err := codec.Dearmor(retirementPrefix, string(text))
	if err != nil {
		return fmt.Errorf("read retirement notice: %w", err)
	}
	return r.UnmarshalBinary(raw)
}
