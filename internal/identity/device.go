package identity

import (
	"crypto"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/base/codec"
)

const (
	deviceRole   = "device"
	devicePrefix = "hlsecret1"
)

// Device is a device's secret with the chain that ties it to a person. It is
// immutable and safe for concurrent use.
type Device struct {
	keys
	chain Chain
}

// NewDevice makes a new device, certified directly by the person.
func NewDevice(person *Recovery) *Device { return DeviceFromSeed(person, NewSeed()) }

// DeviceFromSeed is NewDevice with a given secret. It is deterministic.
func DeviceFromSeed(person *Recovery, seed [32]byte) *Device {
	return must(Accept(seed, person.Certify(NewRequest(seed))))
}

// ID returns the device's public signing key.
func (d *Device) ID() DeviceID { return d.public() }

// Person returns whom the device acts for.
func (d *Device) Person() PersonID { return d.chain.Person() }

// Chain returns the proof of that.
func (d *Device) Chain() Chain { return d.chain }

// Card returns a card that lists this device alone.
func (d *Device) Card() Card { return Card{Person: d.Person(), Devices: []Chain{d.chain}} }

// Signer returns the signing key, for TLS.
func (d *Device) Signer() crypto.Signer { return d.signing }

// String names the device and keeps the secret out of logs.
func (d *Device) String() string { return "device " + d.ID().String() }

// Certify answers a new device's request. The new device stands below this
// one: this one can retire it, and retiring this one retires it too.
func (d *Device) Certify(request Request) (Certificate, error) {
	if err := d.mayCertify(request); err != nil {
		return Certificate{}, err
	}
	return d.certify(d.chain.Marshal(), request), nil
}

func (d *Device) mayCertify(request Request) error {
	switch {
	case d.chain.IsConfined():
		return errors.New("this device has only some spaces, and cannot link another")
	case d.chain.Len() >= MaxChainLength:
		return fmt.Errorf("this device is %d links from the recovery key; link from an older device or with the recovery file", MaxChainLength)
	case d.chain.Answers(request.Device):
		return errors.New("the request comes from a device that is linked already")
	}
	return nil
}

// Retire signs a notice that this device, or one below it, is retired. The
// agents are other devices that may then choose which of its grants to keep.
func (d *Device) Retire(target Chain, agents ...DeviceID) (Retirement, error) {
	return d.retire(target, agents)
}

// Marshal returns the device, secret included, as one line of text.
func (d *Device) Marshal() []byte {
	return []byte(codec.Armor(devicePrefix, slices.Concat(d.seed[:], d.chain.Marshal())) + "\n")
}

// ParseDevice reads what Marshal wrote.
func ParseDevice(text []byte) (*Device, error) {
	raw, err := codec.Dearmor(devicePrefix, string(text))
	if err == nil && len(raw) < keySize {
		err = codec.ErrEncoding
	}
	if err != nil {
		return nil, fmt.Errorf("read device secret: %w", err)
	}
	chain, err := ParseChain(raw[keySize:])
	if err != nil {
		return nil, fmt.Errorf("read device secret: %w", err)
	}
	d := &Device{newKeys(deviceRole, [32]byte(raw)), chain}
	if d.request() != (Request{Device: chain.Device(), EncryptionKey: chain.EncryptionKey()}) {
		return nil, fmt.Errorf("read device secret: %w: it is another device's", ErrChain)
	}
	return d, nil
}
