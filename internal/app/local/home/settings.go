package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"harborline/internal/authority"
	"harborline/internal/base/atrest"
	"harborline/internal/identity"
	"harborline/schema"
)

// The versions of a home's layout that this program writes. It reads the earlier ones too, in which an even number also means sealed.
// Raise both by two in a release that stores anything which the one before cannot read.
const (
	plainFormat  = 3
	sealedFormat = 4
)

// Settings is the content of settings.json.
type Settings struct {
	// Name is what the person is called in their spaces. A community peer has none.
	Name      string `json:"name,omitempty"`
	Community bool   `json:"community,omitempty"`
	// MembersOnly is set on a community peer that takes in only those that a member has admitted.
	MembersOnly bool `json:"members_only,omitempty"`
	// Source marks an identity that never listens, shares no address and dials only hosts.
	Source bool `json:"source,omitempty"`
	// Proxy is a SOCKS5 proxy for every connection.
	Proxy string `json:"proxy,omitempty"`
	// SourceProxy is one for the connections of sources' spaces only.
	SourceProxy string `json:"source_proxy,omitempty"`
	// Guarded are the peers that the device which linked this one told it not to call. The first start moves them to the person's list.
	Guarded []identity.DeviceID `json:"guarded,omitempty"`
	// Cleared are the hosts that a confined device has been told it may call.
	Cleared []identity.DeviceID `json:"cleared,omitempty"`
	// HasPast says that the person may have been on the network before, so that an empty list here proves nothing.
	HasPast bool `json:"has_past,omitempty"`
	// SourcesDirect is the user's word that this device may connect without one, even to a source's space that has been used with one.
	SourcesDirect bool   `json:"sources_direct,omitempty"`
	Listen        string `json:"listen,omitempty"`
	Advertise     string `json:"advertise,omitempty"`
	Metrics       string `json:"metrics,omitempty"`
	Gateway       string `json:"gateway,omitempty"`
	// GatewayForAll has the gateway fetch the public documents that this peer does not host.
	GatewayForAll bool   `json:"gateway_for_all,omitempty"`
	Bridge        Bridge `json:"bridge,omitzero"`
	// HTTPProxy is a device's way to bridges, or "off". Empty means the environment's.
	HTTPProxy string `json:"http_proxy,omitempty"`
	// ListenPicked says that the peer picked Listen itself, so that it follows the port of Advertise.
	ListenPicked bool `json:"listen_picked,omitempty"`
	// Peers are the community peers through which to find the network.
	Peers []Peer `json:"peers,omitempty"`
	// RecoveryFile is where `init` was told to write the person's secret.
	RecoveryFile string `json:"recovery_file,omitempty"`
	// KnownDevices are the person's other devices that the user has confirmed on this one.
	KnownDevices []identity.DeviceID `json:"known_devices,omitempty"`
	// Hosted are the spaces that a community peer has taken on. It outlasts the store.
	Hosted []authority.SpaceID `json:"hosted,omitempty"`
	// Dropped are the IDs of the spaces and public pages that a community peer's operator has dropped.
	Dropped []string `json:"dropped,omitempty"`
	// Restored is set once a community peer has found its store lost or put back. Hosted may then lack spaces, until its operator says otherwise.
	Restored bool `json:"restored,omitempty"`
	// Rules is the latest rule set of the releases that have run here. An earlier one could not read all the records.
	Rules uint64 `json:"rules,omitempty"`
	// Write is the file's number for the tally. It is set only on the disk.
	Write uint64 `json:"write,omitempty"`
	schema.Settings
}

// DroppedIDs returns the set of Dropped.
func (s Settings) DroppedIDs() map[[32]byte]bool {
	ids := map[[32]byte]bool{}
	for _, text := range s.Dropped {
		if id, err := authority.ParseSpaceID(text); err == nil { // What is no ID is nothing's.
			ids[id] = true
		}
	}
	return ids
}

// Peer is a remembered community peer. A zero Key accepts whoever answers.
type Peer struct {
	Key     identity.DeviceID `json:"key,omitzero"`
	Address string            `json:"address"`
	Bridge  string            `json:"bridge,omitempty"`
}

// Bridge is how a community peer takes WebSockets.
type Bridge struct {
	// Address is the host and port that others dial, and Listen where it listens, if that differs.
	Address string `json:"address"`
	Listen  string `json:"listen,omitempty"`
	// Cert and Key are the files of its certificate. They are empty behind a reverse proxy.
	Cert string `json:"cert,omitempty"`
	Key  string `json:"key,omitempty"`
}

// plainSettings is settings.json in a home with no passphrase.
type plainSettings struct {
	Format int `json:"format"`
	// Checksum is [Settings.checksum]. Releases up to 0.5.0 wrote none.
	Checksum string `json:"checksum,omitempty"`
	Settings
}

// checksum covers the addresses that no key vouches for, if there are any. One bit would make another machine's of them.
func (s Settings) checksum() string {
	addresses := [...]string{s.Proxy, s.SourceProxy, s.HTTPProxy, s.PhoneApp}
	if addresses == [len(addresses)]string{} {
		return ""
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(encode(addresses)))
}

var errAddressChanged = errors.New(`the address of a proxy or of the phone app does not match "checksum", which must go if you edit one`)

// sealedSettings is settings.json in a home with one. It shows only what a card
// is made from. Those copies must agree with the sealed ones.
type sealedSettings struct {
	Format    int    `json:"format"`
	Community bool   `json:"community,omitempty"`
	Listen    string `json:"listen,omitempty"`
	Advertise string `json:"advertise,omitempty"`
	Rules     uint64 `json:"rules,omitempty"`
	Sealed    []byte `json:"sealed"`
}

func encodeSettings(s Settings, key *atrest.Key) []byte {
	if key == nil {
		return encode(plainSettings{plainFormat, s.checksum(), s})
	}
	return encode(sealedSettings{sealedFormat, s.Community, s.Listen, s.Advertise, s.Rules, key.Seal(encode(s))})
}

// MarkRelease comes before this release stores anything in an unlocked home. An earlier one then refuses the home, and leaves it untouched.
func (h *Home) MarkRelease() error {
	s := h.Settings.Get()
	if h.format >= plainFormat && s.Rules == authority.LatestRules {
		return nil
	}
	s.Rules = authority.LatestRules
	return h.Settings.Set(s)
}

// loadSettings reads as much of the settings as key opens.
func (h *Home) loadSettings(key *atrest.Key) error {
	path := h.Path(SettingsFile)
	text, _, _, err := readJSON[json.RawMessage](h.plainFiles(), path)
	if err != nil {
		return err
	}
	// The version is read alone, since a later format may give other fields other types.
	var version struct {
		Format int
		Rules  uint64
	}
	if err := json.Unmarshal(text, &version); err != nil {
		return damaged(path, err)
	}
	if version.Format < 1 {
		return damaged(path, errors.New("it names no format"))
	} else if version.Format > sealedFormat || version.Rules > authority.LatestRules {
		return schema.Errorf(schema.CodeUpgrade, "a later release has run in the home %s: it has format %d and rule set %d, and this program knows them only up to %d and %d",
			h.dir, version.Format, version.Rules, sealedFormat, authority.LatestRules).
			WithHint("upgrade harborline; nothing in the home was changed")
	}
	h.sealed, h.format = version.Format%2 == 0, version.Format
	if !h.sealed { // People edit this file, so it has no checksum as a whole. But a damaged name must not pass for a setting that is off.
		strict := json.NewDecoder(bytes.NewReader(text))
		strict.DisallowUnknownFields()
		var plain plainSettings
		if err := strict.Decode(&plain); err != nil {
			return damaged(path, err)
		} else if sum := plain.checksum(); plain.Checksum != "" && sum != "" && sum != plain.Checksum { // Only an edit leaves no address.
			return damaged(path, errAddressChanged)
		}
	}
	var s Settings
	if h.sealed && key != nil {
		if s, err = unsealSettings(text, key); err != nil {
			return damaged(path, err)
		}
	}
	authentic := encode(s)
	s.Listen, s.Advertise = "", "" // so that deleting them outside shows too
	if err := json.Unmarshal(text, &s); err != nil {
		return damaged(path, err)
	}
	if h.sealed && key != nil && !bytes.Equal(encode(s), authentic) {
		return schema.Errorf(schema.CodeDamaged, "%s was edited, and in a home with a passphrase only the peer may change it", path).
			WithHint("undo the edit, and use the flags of `harborline serve`; if you did not make it, someone else has written to this disk")
	}
	h.settingsWrite, s.Write = s.Write, 0
	h.Settings = newFile(s, h.saveSettings)
	return nil
}

func unsealSettings(text []byte, key *atrest.Key) (s Settings, err error) {
	var outer sealedSettings
	if err := json.Unmarshal(text, &outer); err != nil {
		return s, err
	}
	inner, err := key.Unseal(outer.Sealed)
	if err == nil {
		err = json.Unmarshal(inner, &s)
	}
	return s, err
}

func (h *Home) writeSettings(s Settings) error {
	if h.sealed && h.key == nil {
		return errLocked()
	}
	return save(h.plainFiles(), h.Path(SettingsFile), encodeSettings(s, h.key))
}
