package dial

import (
	"cmp"
	"errors"

	"harborline/internal/net/wire"
	"harborline/schema"
)

// Obstacle returns what keeps this peer from others that waiting will not cure, if it knows of anything.
func (s *Service) Obstacle() *schema.Error { return cmp.Or(s.DialProblem(), s.VersionProblem()) }

// DialProblem returns the fault of a proxy or a bridge that ended the latest dial, if one did.
func (s *Service) DialProblem() *schema.Error {
	problem, hint := s.DialObstacle(), "check that Tor or the other proxy is running, and its address"
	switch {
	case problem == nil:
		return nil
	case errors.Is(problem, wire.ErrProxyRefuses):
		hint = "give the proxy as socks5://USER:PASSWORD@IP:PORT"
	case errors.As(problem, new(wire.HTTPProxyError)):
		hint = "if it wants a password, pass --http-proxy http://USER:PASSWORD@HOST:PORT"
	case errors.Is(problem, wire.ErrBridgeCertificate):
		hint = "check this device's clock, and whether this network wants you to sign in; if not, tell the bridge's operator"
	}
	return schema.Errorf(schema.CodeUnavailable, "%v", problem).WithHint("%s", hint)
}
