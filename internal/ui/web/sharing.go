package web

import (
	"context"

	"harborline/client"
)

// hosting is what the page shows of where a space is kept.
type hosting struct {
	Hosts       []client.Host `json:"hosts"`
	Lease       client.Lease  `json:"lease"`
	AbandonCost string        `json:"abandon_cost"`
}

// sharingOperations are the operations of the pages about spaces, contacts and access.
func sharingOperations(c *client.Client) Operations {
	return Operations{
		"space": call(c.CreateSpace),
		"join":  call(c.JoinWith),
		"group": call(func(ctx context.Context, r client.ScopeRequest) (client.Scope, error) {
			return c.CreateGroup(ctx, r.Scope)
		}),
		"rename": call(func(ctx context.Context, r client.RenameRequest) (client.Scope, error) {
			return c.Rename(ctx, r.Scope, r.Name)
		}),
		"graph": call(func(ctx context.Context, r client.ScopeRequest) (client.Graph, error) {
			return c.Graph(ctx, r.Scope)
		}),
		"access-log": call(func(ctx context.Context, r client.ScopeRequest) ([]client.AccessChange, error) {
			return c.AccessLog(ctx, r.Scope)
		}),
		"past-readers": call(c.PastReaders),
		"grant":        call(evenIfPending(func(g client.Granted) bool { return g.Why != "" }, c.Grant)),
		"revoke":       call(c.Revoke),
		"reissue":      call(c.Reissue),

		"share":     call(c.ShareDocument),
		"share/end": call(c.Unshare),
		"shares":    call(c.Shares),

		"contact": call(func(ctx context.Context, r client.ContactRequest) (client.Contact, error) {
			return c.AddContact(ctx, r.Name, r.Card)
		}),
		"contact/remove": command(func(ctx context.Context, r client.ContactRequest) error {
			return c.RemoveContact(ctx, r.Name)
		}),
		"contact/code": call(func(ctx context.Context, r client.ContactRequest) (client.SafetyCode, error) {
			return c.SafetyCode(ctx, r.Name)
		}),
		"invite": call(c.Invite),
		"source": call(c.InviteSource),
		"invitations": call(func(ctx context.Context, _ client.Done) ([]client.Invitation, error) {
			return c.Invitations(ctx)
		}),
		"invitation/withdraw": call(func(ctx context.Context, r client.InvitationRequest) (client.Invitation, error) {
			return c.WithdrawInvitation(ctx, r.ID)
		}),
		"invitation/keep": call(func(ctx context.Context, r client.InvitationRequest) (client.Invitation, error) {
			return c.KeepInvitation(ctx, r.ID)
		}),
		"notice/accept": call(func(ctx context.Context, r client.NoticeRequest) (client.Joined, error) {
			return c.AcceptNotice(ctx, r.ID)
		}),
		"notice/decline": command(func(ctx context.Context, r client.NoticeRequest) error {
			return c.DeclineNotice(ctx, r.ID)
		}),
		"accept-loss": command(func(ctx context.Context, _ client.Done) error { return c.AcceptLoss(ctx) }),

		"contact/rename": call(c.RenameContact),
		"late/review":    call(c.ReviewLateCut),
		"lease":          call(c.SetLease),
		"host/remove":    call(c.RemoveHostWith),
		"host/replace":   call(c.ReplaceHosts),
		"host/abandon":   call(c.AbandonHosts),
		"host/add": call(func(ctx context.Context, r client.HostRequest) ([]client.Host, error) {
			return c.AddHost(ctx, r.Space, r.Host)
		}),
		"host/auto": call(func(ctx context.Context, r client.ScopeRequest) ([]client.Host, error) {
			return c.AutoHosts(ctx, r.Scope)
		}),
		"hosting": call(func(ctx context.Context, r client.ScopeRequest) (h hosting, err error) {
			h.AbandonCost = client.AbandonCost
			if h.Hosts, err = c.Hosts(ctx, r.Scope); err == nil {
				h.Lease, err = c.Lease(ctx, r.Scope)
			}
			return h, err
		}),
	}
}
