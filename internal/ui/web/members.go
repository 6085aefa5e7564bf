package web

import (
	"context"

	"harborline/client"
)

type personRequest struct {
	Who string `json:"who"`
}

func memberOperations(c *client.Client) Operations {
	return Operations{
		"cooperative/start":   call(c.StartCooperative),
		"cooperative/leave":   command(func(ctx context.Context, _ client.Done) error { return c.LeaveCooperative(ctx) }),
		"cooperative/answer":  call(evenIfPending(func(d client.MemberDecision) bool { return d.Proposed || d.Suspension != nil }, c.AnswerMembers)),
		"cooperative/gateway": call(evenIfPending(func(d client.MemberDecision) bool { return d.Proposed }, c.SetGateway)),
		"cooperative/keepers": call(evenIfPending(func(d client.MemberDecision) bool { return d.Proposed }, c.SetKeepers)),
		"members":             call(c.Members),
		"members/add":         call(c.AddMember),
		"members/import":      call(c.ImportMembers),
		"follow-list":         call(c.FollowList),
		"sees":                call(func(ctx context.Context, r personRequest) (client.Sight, error) { return c.Sees(ctx, r.Who) }),

		"teams":        call(func(ctx context.Context, _ client.Done) ([]client.Team, error) { return c.Teams(ctx) }),
		"teams/create": call(c.CreateTeam),
		"teams/add":    call(c.AddToTeam),
		"teams/remove": call(c.RemoveFromTeam),
		"teams/grant":  call(c.GrantTeam),
		"teams/revoke": call(c.RevokeTeam),
	}
}
