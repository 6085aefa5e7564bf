package identity

import (
	"fmt"
	"slices"
	"strings"

	"harborline/internal/base/codec"
)

const (
	personRole     = "person"
	recoveryPrefix = "hlrecovery1"
)

// Recovery is a person's own secret. It certifies and retires their devices,
// and opens what was sealed to them in case every device is lost.
type Recovery struct{ keys }

// NewRecovery makes a new person.
func NewRecovery() *Recovery { return RecoveryFromSeed(NewSeed()) }

// RecoveryFromSeed returns the person whose secret is seed.
func RecoveryFromSeed(seed [32]byte) *Recovery { return &Recovery{newKeys(personRole, seed)} }

// Person returns the person's ID.
func (r *Recovery) Person() PersonID { return r.public() }

// String names the person and keeps the secret out of logs.
func (r *Recovery) String() string { return "recovery key of " + r.Person().String() }

// Certify answers a new device's request.
func (r *Recovery) Certify(request Request) Certificate {
	person, encryption := r.Person(), r.EncryptionKey()
	if r.BeganInBrowser() {
		encryption[keySize-1] |= browserBit
	}
	return r.certify(slices.Concat(person[:], encryption[:]), request)
}

// Retire signs a notice that one of this person's devices is retired. The
// agents are the devices that may then choose which of its grants to keep.
func (r *Recovery) Retire(target Chain, agents ...DeviceID) (Retirement, error) {
	return r.retire(target, agents)
}

// Marshal returns the text of the recovery file.
func (r *Recovery) Marshal() []byte {
	return fmt.Appendf(nil, `# Harborline recovery file for person %s
# Whoever holds this file can act as you. Keep it off your devices: print it, or
# put it on a drive that you lock away. You need it when a device is lost.
%s
`, r.Person(), r.Secret())
}

// Secret returns the one word of the recovery file that matters. [ParseRecovery] takes it alone, with or without spaces.
func (r *Recovery) Secret() string { return codec.Armor(recoveryPrefix, r.seed[:]) }

// MentionsRecovery reports whether a file holds something meant as a recovery secret.
func MentionsRecovery(file []byte) bool { return codec.Mentions(recoveryPrefix, string(file)) }

// ParseRecovery reads a recovery file, with or without its comment lines.
func ParseRecovery(file []byte) (*Recovery, error) {
	var word strings.Builder
	for line := range strings.Lines(strings.TrimPrefix(string(file), "\ufeff")) {
		if !strings.HasPrefix(strings.TrimSpace(line), "#") {
			word.WriteString(line)
		}
	}
	seed, err := codec.Find(recoveryPrefix, word.String())
	if err == nil && len(seed) != keySize {
		err = codec.ErrEncoding
	}
	if err != nil {
		return nil, fmt.Errorf("read recovery file: %w", err)
	}
	return RecoveryFromSeed([32]byte(seed)), nil
}
