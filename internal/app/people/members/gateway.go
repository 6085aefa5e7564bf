package members

import (
	"context"
	"strings"

	"harborline/internal/app/local/input"
	"harborline/internal/identity/memberlist"
	"harborline/schema"
)

// Gateway returns the web address that the keepers have named for public documents, if any.
func (s *Service) Gateway() string { return s.charter().Gateway }

// SetGateway names that address, or none. It takes two keepers, since readers have to trust whoever answers there.
func (s *Service) SetGateway(ctx context.Context, req schema.GatewayRequest) (schema.MemberDecision, error) {
	address := strings.TrimRight(strings.TrimSpace(req.Address), "/")
	if address != "" && !memberlist.IsGateway(address) {
		return schema.MemberDecision{}, schema.Errorf(schema.CodeInvalid, "%q is no address for a gateway", input.Clip(req.Address)).
			WithHint("write https://, a host name in lower-case ASCII, and any path, such as https://news.example.org/files")
	} else if _, err := s.asKeeper(ctx); err != nil {
		return schema.MemberDecision{}, err
	}
	return s.amend(ctx, false, func(l *memberlist.List) (*memberlist.Entry, error) { return l.NameGateway(address, s.Device) })
}
