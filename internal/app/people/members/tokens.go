package members

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity/blindtoken"
	"harborline/internal/net/mesh"
)

// stock is a device's tokens. It is fetched by the calendar and not when one is needed, so that the home peer cannot tell
// when, or whether, its member meets a source. A spent token is zeroed, so that the size of a sealed home does not tell either.
type stock struct {
	_       struct{} `cbor:",toarray"`
	Mint    mesh.Mint
	Fetched int64 // Unix seconds
	Tokens  [blindtoken.Batch]blindtoken.Token
}

var errNoToken = errors.New("this device has no token of the network's mint")

func readStock(raw []byte) (s stock) {
	if codec.Unmarshal(raw, &s) != nil {
		return stock{} // There is none yet.
	}
	return s
}

// KeepTokens keeps a member's device stocked, until ctx ends.
func (s *Service) KeepTokens(ctx context.Context) {
	for pause := tokenPause; ctx.Err() == nil; {
		have := readStock(s.Tokens.Get())
		switch {
		case s.Membership.Get() == nil || s.Self.CheckMeetsSources() != nil:
			select {
			case <-ctx.Done():
			case <-s.Joins:
			}
		case time.Since(time.Unix(have.Fetched, 0)).Abs() < tokensLast && slices.ContainsFunc(s.Mesh.Mints(), have.Mint.Equal), s.fetchTokens(ctx) == nil:
			pause = tokenPause
			s.Joins.Wait(ctx, tokenCheck)
		default:
			_ = await.Sleep(ctx, pause) // The loop ends with ctx.
			pause = min(2*pause, tokenCheck)
		}
	}
}

func (s *Service) fetchTokens(ctx context.Context) error {
	mint, tokens, err := s.Mesh.FetchTokens(ctx)
	if m := s.Membership.Get(); errors.Is(err, mesh.ErrNotListed) && m != nil {
		s.showListing(ctx, *m)
		mint, tokens, err = s.Mesh.FetchTokens(ctx)
	}
	if err != nil {
		return err
	}
	return s.Tokens.Set(codec.Marshal(stock{Mint: mint, Fetched: time.Now().Unix(), Tokens: tokens}))
}

// vouch spends a token on a source's space. mints are those that the alias knows of, by other peers' word than this person's home peers'.
// It fetches tokens only if there is none left.
func (s *Service) vouch(ctx context.Context, space [32]byte, mints func() []mesh.Mint) (v *mesh.Voucher, err error) {
	if m := s.Membership.Get(); m == nil || s.isSuspended(m) {
		return nil, nil
	}
	if v, err = s.spend(space, mints()); !errors.Is(err, errNoToken) {
		return v, err
	}
	if len(s.Mesh.Mints()) == 0 && !s.Mesh.MembersCurrent() { // The network does not carry the list.
		return nil, nil
	}
	s.Life.Poll(ctx, awaitsync.JoinWait, func() bool {
		have := readStock(s.Tokens.Get())
		if err = nil; !slices.ContainsFunc(have.Tokens[:], isUnspent) || !slices.ContainsFunc(s.Mesh.Mints(), have.Mint.Equal) {
			err = s.fetchTokens(ctx)
		}
		var unspent error
		v, unspent = s.spend(space, mints())
		err = cmp.Or(err, unspent)
		return v != nil || errors.Is(err, mesh.ErrNotListed)
	})
	return v, err
}

func isUnspent(t blindtoken.Token) bool { return t != blindtoken.Token{} }

// spend takes a token out of the stock before it is used, since one that was shown for two spaces would tie them together.
func (s *Service) spend(space [32]byte, mints []mesh.Mint) (v *mesh.Voucher, _ error) {
	err := s.Tokens.Update(func(raw []byte) ([]byte, error) {
		have := readStock(raw)
		at := slices.IndexFunc(have.Tokens[:], isUnspent)
		if at < 0 || !slices.ContainsFunc(mints, have.Mint.Equal) {
			return nil, errNoToken
		}
		v, have.Tokens[at] = &mesh.Voucher{Mint: have.Mint.Peer, Voucher: have.Tokens[at].Spend(space)}, blindtoken.Token{}
		return codec.Marshal(have), nil
	})
	if err != nil {
		return nil, err
	}
	return v, nil
}

// VoucherFor returns an alias's voucher for its space, or nil. It has the person's everyday identity spend a token if it has none that still holds.
func (s *Service) VoucherFor(ctx context.Context, space [32]byte, everyday *Service) *mesh.Voucher {
	var v *mesh.Voucher
	if codec.Unmarshal(s.Voucher.Get(), &v) == nil && v.Voucher.Space == blindtoken.MarkOf(space) &&
		slices.ContainsFunc(s.Mesh.Mints(), func(mint mesh.Mint) bool { return mint.Peer == v.Mint && v.Voucher.IsUnder(blindtoken.Key(mint.Key)) }) {
		return v
	}
	v, err := everyday.vouch(ctx, space, s.Mesh.Mints)
	if v != nil {
		err = s.Voucher.Set(codec.Marshal(v))
	}
	s.Life.LogFailure("getting a voucher", err)
	return v
}
