package mesh

import (
	"context"
	"errors"
	"reflect"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// accept handles one inbound connection.
func (m *Mesh) accept(ctx context.Context, c *wire.Conn) {
	switch {
	case c.Protocol() == wire.Sync:
		if m.config.OnSync != nil {
			m.config.OnSync(c)
		}
	case c.Protocol() == wire.Release:
		if m.config.Role == RoleCommunity {
			m.serveRelease(ctx, c)
		}
	case m.config.Role == RoleCommunity:
		m.serve(ctx, c)
	}
}

// serve answers requests until the connection idles, breaks the protocol or becomes a splice.
func (m *Mesh) serve(ctx context.Context, c *wire.Conn) {
	var attached *session
	defer func() {
		if attached != nil {
			m.office.detach(attached)
		}
	}()
	pace := rate.NewLimiter(requestsPerSecond, requestsPerSecond)
	for pace.Wait(ctx) == nil && c.SetDeadline(time.Now().Add(serverIdle)) == nil {
		q, err := receive[request](c)
		if err == nil && len(q.MorePublic) > 0 {
			err = pace.WaitN(ctx, len(q.MorePublic)/prefixesPerRequest)
		}
		switch {
		case err != nil:
		case m.expulsions.expelled(m.config.Device.ID()): // Its devices must find other homes.
			return
		case q.Splice != nil && attached == nil:
			m.relay.connect(ctx, c, q.Splice)
			return
		case q.Answer != nil && attached == nil:
			m.relay.answer(ctx, c, *q.Answer)
			return
		case q.Detour != nil && attached == nil:
			m.relay.detour(ctx, c, *q.Detour)
			return
		case q.Detoured && attached == nil && m.config.ShowRosters != nil:
			m.serveDetour(ctx, c)
			return
		case q.Carry != nil && attached == nil && !c.Spliced():
			m.relay.carryCall(ctx, c, *q.Carry)
			return
		case q.Bridged && attached == nil:
			m.serveBridged(ctx, c)
			return
		case q.Attach != nil && attached == nil:
			attached, err = m.office.attach(c, q.Attach, q.Counted)
		case q.Spread && attached != nil:
			err = send(c, m.office.tellOfSpread(attached.chain.Person()))
		case q.Members != nil:
			var device *identity.Chain
			if attached != nil {
				device = &attached.chain
			}
			var r *reply
			q.Members.custody = q.Custody
			if r, err = m.members.answer(ctx, c.Peer(), device, q.Members); err == nil {
				err = send(c, r)
			}
		case q.CallBack != "" && attached == nil:
			err = send(c, m.callbacks.answer(ctx, c.Peer(), q.CallBack))
		default:
			if attached != nil {
				attached.acknowledge(q.Had[:min(len(q.Had), maxNotices)])
			}
			var r *reply
			if r, err = m.respond(c.Peer(), q); err == nil {
				err = send(c, r)
			}
		}
		if err != nil {
			return
		}
	}
}

// respond answers the requests that need no state of the connection.
// An error means that the asker is not worth a reply.
func (m *Mesh) respond(asker identity.DeviceID, q *request) (*reply, error) {
	v := m.directory.view()
	switch {
	case q.Ping != nil && *q.Ping <= complete:
		return &reply{Digest: v.digests[*q.Ping], Expulsions: m.expulsions.digestFor(*q.Ping), WriteOffs: m.writeOffs.digestFor(*q.Ping),
			MemberList: m.members.digestFor(*q.Ping)}, nil
	case q.Compare != nil && q.Compare.Detail <= complete:
		differing := v.differences(&q.Compare.Buckets, q.Compare.Detail)
		return &reply{Digest: v.digests[q.Compare.Detail], Buckets: differing, Listings: flipAges(v.filter(differing.covers)),
			Expulsions: m.expulsions.digestFor(q.Compare.Detail), WriteOffs: m.writeOffs.digestFor(q.Compare.Detail), MemberList: m.members.digestFor(q.Compare.Detail)}, nil
	case len(q.Tell) > 0 && !m.roster.believes(asker) && !m.roster.recall(asker, q.Voucher):
		m.guests.add(q.Tell)
		return &reply{Refusal: errPolicy}, nil
	case len(q.Tell) > 0:
		err := m.gossiper.hear(flipAges(q.Tell))
		return &reply{Listings: []listing{*m.directory.view().find(m.config.Device.ID())}}, err
	case q.Vouch:
		return m.roster.vouchFor(asker), nil
	case q.Host != nil:
		return m.offerHosting(asker, q.Host.Owners, q.Credentials), nil
	case q.Expel != nil:
		err := m.expulsions.take(q.Expel.List)
		return &reply{Expelled: m.expulsions.all()}, err
	case q.WriteOff != nil:
		err := m.writeOffs.take(q.WriteOff.List)
		return &reply{WrittenOff: m.writeOffs.all()}, err
	case q.Health:
		return m.tellHealth(asker), nil
	case len(q.Spaces) > 0 && len(q.Spaces) <= maxInquiries && m.config.AnswerInquiries != nil:
		return &reply{Fingerprints: m.config.AnswerInquiries(q.Spaces)}, nil
	case q.Public != nil && len(q.MorePublic) < maxPrefixes && m.config.PublicUnder != nil:
		return m.tellOfPublic(append(q.MorePublic, *q.Public)), nil
	case q.Places != nil && len(q.Places.Places) <= maxPlaces && m.config.EndedPlaces != nil:
		return m.tellOfPlaces(q.Places), nil
	case q.Card != nil:
		return m.office.card(*q.Card), nil
	case len(q.Put) > 0:
		err := m.office.put(q.Put, v.find(asker))
		r := &reply{Leaving: m.policy().Hosting == HostNobody}
		if reason, ok := errors.AsType[refusal](err); ok {
			r.Refusal, err = reason, nil
		}
		return r, err
	case reflect.ValueOf(*q).IsZero():
		return &reply{Refusal: errUnsupported}, nil
	}
	return nil, errProtocol
}
