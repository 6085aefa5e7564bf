package document

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"harborline/internal/base/flat"
	"harborline/internal/base/sigcheck"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// KeyName says how a publisher derives a public document's signing key. Members
// see it and outsiders do not, because it links a space's documents together.
type KeyName struct {
	// Secret commits to one of the space's publishing secrets.
	Secret seal.Commitment
	Salt   [32]byte
}

// PublicKey signs the versions of one public document.
type PublicKey struct {
	name KeyName
	key  ed25519.PrivateKey
}

// DerivePublicKey returns the key of the document whose KeyName has this salt.
func DerivePublicKey(publishing *seal.Secret, salt [32]byte) *PublicKey {
	seed := publishing.Derive(salt[:])
	return &PublicKey{KeyName{publishing.Commitment(), salt}, ed25519.NewKeyFromSeed(seed[:])}
}

// NoName is the path of a withdrawal whose document's name has been erased.
const NoName = "(erased)"

// Nonce returns the resource's nonce, which is the public half of the key.
func (k *PublicKey) Nonce() [32]byte { return [32]byte(k.key[ed25519.SeedSize:]) }

// Publication is a verified version of a public document.
type Publication struct {
	*Manifest
	// Serial grows with each version, so that a follower can refuse an older one.
	Serial Serial
	// Provisional marks a version that is signed for members only. No outsider takes it, and no host shows it to one.
	Provisional bool
	// Unsigned marks a withdrawal by an admin who lacks the key. Members know its author, and outsiders have only the hosts' word for it.
	Unsigned bool
	// ID and Digest are set by VerifyProof. ID is the version as the host names it,
	// which nothing signs. Digest is the hash of what is signed.
	ID     item.ID
	Digest [32]byte
}

func signedMessage(resource item.ResourceID, body []byte, provisional bool) []byte {
	context := "harborline publication 1"
	if provisional {
		context = "harborline provisional publication 1"
	}
	return append(append([]byte(context), resource[:]...), body...)
}

// Sign returns the sealed part of a public version.
func (k *PublicKey) Sign(anchor item.Anchor, p Publication) []byte {
	body := p.body()
	return k.name.seal(ed25519.Sign(k.key, signedMessage(anchor.Resource(k.Nonce()), body, p.Provisional)), body)
}

// noSignature stands in an unsigned withdrawal.
var noSignature [ed25519.SignatureSize]byte

// Unsigned returns the sealed part of a withdrawal, for one who lacks the key.
func (n KeyName) Unsigned(withdrawal Publication) []byte {
	return n.seal(noSignature[:], withdrawal.body())
}

func (n KeyName) seal(signature, body []byte) []byte {
	return slices.Concat(n.Secret[:], n.Salt[:], signature, body)
}

func (p Publication) body() []byte {
	return p.append(binary.BigEndian.AppendUint64(nil, uint64(p.Serial)))
}

// VerifyProof checks an [item.Item.Proof] against a resource ID. Reading the result checks
// every blob against a signed hash, so its Source need not be trusted. A Ref's
// Item and Index only help that Source to find the blob. A withdrawal may be [Publication.Unsigned].
func VerifyProof(resource item.ResourceID, proof []byte) (Publication, error) {
	return verify(resource, proof, false)
}

func verify(resource item.ResourceID, proof []byte, provisional bool) (Publication, error) {
	r := flat.NewReader(proof)
	anchor, nonce, self := item.Anchor(r.Key()), r.Key(), item.ID(r.Key())
	signature, body := r.Take(ed25519.SignatureSize), r.Rest()
	unsigned := slices.Equal(signature, noSignature[:])
	if !r.Done() || len(body) < 8 || anchor.Resource(nonce) != resource ||
		!unsigned && !sigcheck.Verify(nonce, signedMessage(resource, body, provisional), sigcheck.Signature(signature)) {
		return Publication{}, errNotSigned
	}
	m, err := parseManifest(body[8:], self, true)
	if err == nil && unsigned && (!m.Deleted || m.Size() > 0) {
		return Publication{}, errNotSigned
	}
	return Publication{m, Serial(binary.BigEndian.Uint64(body)), provisional, unsigned, self, sha256.Sum256(body)}, err
}

var errNotSigned = fmt.Errorf("%w: it is not signed by the key that its ID commits to", ErrInvalid)

// OpenPublic returns what a public version says, checked as an outsider would. It also takes a provisional one.
func OpenPublic(version *item.Item) (Publication, KeyName, error) {
	proof := version.Proof()
	if proof == nil {
		return Publication{}, KeyName{}, fmt.Errorf("%w: not a version of a public document", ErrInvalid)
	}
	p, err := VerifyProof(version.Resource, proof)
	if err != nil {
		p, err = verify(version.Resource, proof, true)
	}
	return p, keyNameOf(version), err
}

// ReopenPublic reads a version that OpenPublic has accepted before. It checks no signature.
func ReopenPublic(version *item.Item) (*Manifest, Serial, KeyName, error) {
	body := version.Sealed[item.KeyNameSize+ed25519.SignatureSize:]
	m, err := parseManifest(body[8:], version.ID, true)
	return m, Serial(binary.BigEndian.Uint64(body)), keyNameOf(version), err
}

func keyNameOf(version *item.Item) KeyName {
	return KeyName{seal.Commitment(version.Sealed), [32]byte(version.Sealed[32:])}
}
