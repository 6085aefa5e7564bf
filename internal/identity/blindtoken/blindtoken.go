// Package blindtoken lets a member vouch for a space without being named. It has no I/O and no clock.
//
// A token is a fresh signing key, with a mint's blind RSA signature of it (RFC 9474). The mint never sees that key, so it cannot
// tell a token from any other that it has signed. To spend a token is to sign one space's mark with its key, which gives a voucher.
package blindtoken

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"

	"github.com/cloudflare/circl/blindsign/blindrsa"
)

const (
	// KeySize is the size of a mint's key and of its signatures, in bytes.
	KeySize  = 256
	exponent = 65537
	// The message is a random key, so it needs no random prefix.
	variant = blindrsa.SHA384PSSDeterministic
)

var errMalformed = errors.New("that is no batch of tokens under the mint's key")

// Key is a mint's public key: its modulus.
type Key string

func (k Key) client() (blindrsa.Client, error) {
	if len(k) != KeySize || k[0] < 0x80 || k[KeySize-1]&1 == 0 {
		return blindrsa.Client{}, errMalformed
	}
	return blindrsa.NewClient(variant, &rsa.PublicKey{N: new(big.Int).SetBytes([]byte(k)), E: exponent})
}

// Mint signs tokens. Its key is for nothing else, since it signs whatever it is given.
type Mint struct{ private *rsa.PrivateKey }

// NewMint makes a key.
func NewMint() (*Mint, error) {
	private, err := rsa.GenerateKey(rand.Reader, 8*KeySize)
	return &Mint{private}, err
}

// Marshal returns the secret that ParseMint reads.
func (m *Mint) Marshal() []byte { return x509.MarshalPKCS1PrivateKey(m.private) }

// ParseMint reads what Marshal wrote.
func ParseMint(secret []byte) (*Mint, error) {
	private, err := x509.ParsePKCS1PrivateKey(secret)
	return &Mint{private}, err
}

// Key returns what checks its signatures.
func (m *Mint) Key() Key { return Key(m.private.N.Bytes()) }

// Sign answers [Order.Blinded].
func (m *Mint) Sign(blinded [][]byte) (signed [][]byte, _ error) {
	if len(blinded) != Batch {
		return nil, errMalformed
	}
	for _, one := range blinded {
		signature, err := blindrsa.NewSigner(m.private).BlindSign(one)
		if err != nil {
			return nil, err
		}
		signed = append(signed, signature)
	}
	return signed, nil
}

// Token is good for one space. It is secret until it is spent.
type Token struct {
	Seed      [ed25519.SeedSize]byte
	Signature [KeySize]byte
}

func (t Token) key() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(t.Seed[:]) }

func (t Token) public() [32]byte { return [32]byte(t.key()[ed25519.SeedSize:]) }

func tokenMessage(key [32]byte) []byte {
	return slices.Concat([]byte("harborline\x00token\x00"), key[:])
}

// Order is a batch of tokens that waits for a mint's signatures.
type Order struct {
	// Blinded is what the mint is sent.
	Blinded [][]byte

	client blindrsa.Client
	tokens [Batch]Token
	states [Batch]blindrsa.State
}

// NewOrder makes a batch for a mint to sign.
func NewOrder(mint Key) (o *Order, err error) {
	o = &Order{Blinded: make([][]byte, Batch)}
	if o.client, err = mint.client(); err != nil {
		return nil, err
	}
	for i := range o.tokens {
		_, _ = rand.Read(o.tokens[i].Seed[:]) // It never fails.
		if o.Blinded[i], o.states[i], err = o.client.Blind(rand.Reader, tokenMessage(o.tokens[i].public())); err != nil {
			return nil, err
		}
	}
	return o, nil
}

// Finish checks the mint's answer, and returns the tokens.
func (o *Order) Finish(signed [][]byte) (tokens [Batch]Token, _ error) {
	if len(signed) != Batch {
		return tokens, errMalformed
	}
	for i, one := range signed {
		signature, err := o.client.Finalize(o.states[i], one)
		if err != nil {
			return [Batch]Token{}, err
		}
		tokens[i] = Token{o.tokens[i].Seed, [KeySize]byte(signature)}
	}
	return tokens, nil
}

// Mark stands for a space. A peer that is only asked to host one cannot get its ID from that.
type Mark [32]byte

// MarkOf returns a space's mark.
func MarkOf(space [32]byte) Mark {
	return sha256.Sum256(slices.Concat([]byte("harborline\x00voucher\x00"), space[:]))
}

// Voucher shows that some member stands behind one space.
type Voucher struct {
	_     struct{} `cbor:",toarray"`
	Space Mark
	// Token is the token's public key. Two vouchers that share it are one token spent twice.
	Token   [32]byte
	ByMint  [KeySize]byte
	ByToken [ed25519.SignatureSize]byte
}

// Spend returns the token's voucher for a space.
func (t Token) Spend(space [32]byte) Voucher {
	mark := MarkOf(space)
	return Voucher{Space: mark, Token: t.public(), ByMint: t.Signature, ByToken: [ed25519.SignatureSize]byte(ed25519.Sign(t.key(), mark[:]))}
}

// IsUnder reports whether a voucher was made with one of a mint's tokens.
func (v Voucher) IsUnder(mint Key) bool {
	client, err := mint.client()
	return err == nil && client.Verify(tokenMessage(v.Token), v.ByMint[:]) == nil && ed25519.Verify(v.Token[:], v.Space[:], v.ByToken[:])
}
