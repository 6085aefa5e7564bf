package wire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
)

var (
	// ErrProxyRefuses reports that a proxy will carry nothing for these credentials.
	ErrProxyRefuses = errors.New("the proxy refuses the user name and password")
	// ErrProxyDown reports that the proxy itself cannot be reached.
	ErrProxyDown = errors.New("nothing goes through the proxy, which does not answer")
	// ErrBridgeCertificate reports a bridge whose certificate this device does not accept.
	ErrBridgeCertificate = errors.New("a bridge's certificate is not valid")
)

// HTTPProxyError is the status with which an HTTP proxy declined to connect to a bridge.
type HTTPProxyError int

func (e HTTPProxyError) Error() string {
	return fmt.Sprintf("the HTTP proxy answers %d %s", int(e), http.StatusText(int(e)))
}

// Obstacle returns one of the errors above if the latest dial ended so, and otherwise nil.
func (e *Endpoint) Obstacle() error {
	e.dials.mu.Lock()
	defer e.dials.mu.Unlock()
	for _, problem := range []error{ErrProxyRefuses, ErrProxyDown} {
		if errors.Is(e.dials.failure, problem) {
			return problem
		}
	}
	if status, is := errors.AsType[HTTPProxyError](e.dials.failure); is {
		return status
	}
	if invalid, is := errors.AsType[*tls.CertificateVerificationError](e.dials.failure); is {
		return fmt.Errorf("%w: %w", ErrBridgeCertificate, invalid.Err)
	}
	return nil
}
