package wire

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Certificate is a bridge's certificate from an authority. It follows its files, so a renewal needs no restart.
type Certificate struct {
	certFile, keyFile string
	loaded            atomic.Pointer[tls.Certificate]
	reload            rate.Sometimes
}

// LoadCertificate reads a certificate chain and its key, both in PEM.
func LoadCertificate(certFile, keyFile string) (*Certificate, error) {
	c := &Certificate{certFile: certFile, keyFile: keyFile, reload: rate.Sometimes{Interval: certificateCheck}}
	return c, c.load()
}

func (c *Certificate) load() error {
	pair, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err == nil {
		c.loaded.Store(&pair)
	}
	return err
}

func (c *Certificate) current(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.reload.Do(func() { _ = c.load() }) // halfway through a renewal, the old pair still serves
	return c.loaded.Load(), nil
}

// Problem returns why no device would accept the certificate from the bridge at a host:port, or nil.
// Whether they trust its authority is for each device to say.
func (c *Certificate) Problem(address string) error {
	pair, _ := c.current(nil) // it never fails
	own := x509.NewCertPool()
	own.AddCert(pair.Leaf)
	host, _, _ := net.SplitHostPort(address)
	_, err := pair.Leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: own})
	if err == nil && lacksIssuer(pair) {
		return errNoChain
	}
	return err
}

var errNoChain = errors.New("its file lacks the intermediate certificate, so give the full chain")

// lacksIssuer reports whether a certificate stands alone, says where its issuer's can be fetched, and cannot do without that. Browsers fetch it, and devices do not.
func lacksIssuer(pair *tls.Certificate) bool {
	if len(pair.Certificate) > 1 || len(pair.Leaf.IssuingCertificateURL) == 0 {
		return false
	}
	_, err := pair.Leaf.Verify(x509.VerifyOptions{})
	return errors.As(err, new(x509.UnknownAuthorityError))
}
