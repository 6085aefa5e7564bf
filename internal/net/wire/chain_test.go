package wire

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"runtime"
	"testing"
	"time"
)

func TestABridgeWithoutItsIntermediateCertificateIsNotCalledWell(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems try to fetch the issuer")
	}
	public, secret, _ := ed25519.GenerateKey(rand.Reader)
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "intermediate"}}
	for name, c := range map[string]struct {
		issuerAt []string
		chain    int
		well     bool
	}{
		"alone":                    {[]string{"http://issuer.invalid/"}, 1, false},
		"with its chain":           {[]string{"http://issuer.invalid/"}, 2, true},
		"from a private authority": {nil, 1, true},
	} {
		leaf := &x509.Certificate{DNSNames: []string{"bridge.example"}, NotAfter: time.Now().AddDate(1, 0, 0), IssuingCertificateURL: c.issuerAt}
		raw, err := x509.CreateCertificate(rand.Reader, leaf, issuer, public, secret)
		if err == nil {
			leaf, err = x509.ParseCertificate(raw)
		}
		if err != nil {
			t.Fatal(err)
		}
		var held Certificate
		held.loaded.Store(&tls.Certificate{Certificate: make([][]byte, c.chain), Leaf: leaf})
		if err := held.Problem("bridge.example:443"); (err == nil) != c.well {
			t.Errorf("%s: %v", name, err)
		}
	}
}
