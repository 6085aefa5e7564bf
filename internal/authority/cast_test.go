package authority

import (
	"crypto/sha256"
	"strings"
	"sync"

	"harborline/internal/identity"
)

// Tests name their keys. "ann" is Ann's first device, "ann.2" another that her
// recovery key certified, and "ann>phone" one that "ann" certified. After "=" may
// come the name of a device whose key is reused: "bob.2=ann".

var knownDevices, knownPeople sync.Map

func seed(name string) [32]byte { return sha256.Sum256([]byte(name)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func recovery(name string) *identity.Recovery {
	if end := strings.IndexAny(name, ".>"); end >= 0 {
		name = name[:end]
	}
	if known, ok := knownPeople.Load(name); ok {
		return known.(*identity.Recovery)
	}
	r := identity.RecoveryFromSeed(seed(name))
	knownPeople.Store(name, r)
	return r
}

func who(name string) identity.PersonID { return recovery(name).Person() }

func dev(name string) *identity.Device {
	if known, ok := knownDevices.Load(name); ok {
		return known.(*identity.Device)
	}
	secret := seed(name[strings.Index(name, "=")+1:])
	d := identity.DeviceFromSeed(recovery(name), secret)
	if end := strings.LastIndex(name, ">"); end >= 0 {
		d = must(identity.Accept(secret, must(dev(name[:end]).Certify(identity.NewRequest(secret)))))
	}
	knownDevices.Store(name, d)
	return d
}

// unsigned stands in for a device where records are never verified, which makes
// random histories several times cheaper.
type unsigned identity.DeviceID

func (u unsigned) SigningKey() identity.DeviceID { return identity.DeviceID(u) }

func (unsigned) Sign(string, []byte) [64]byte { return [64]byte{} }
