package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func memberRoutes() []route {
	return []route{
		get("/v1/cooperative", "Where this person stands with the list of members, and what about it waits for them", nil,
			func(c *call) (client.Cooperative, error) { return c.peer.Members.Show(), nil }),
		post("/v1/cooperative", "Start a list of members", func(p *peer.Peer, ctx context.Context, req client.CooperativeRequest) (client.Cooperative, error) {
			return p.Members.Start(ctx, req)
		}),
		command("/v1/cooperative/leave", "Forget the list of members", func(p *peer.Peer, ctx context.Context, req client.Done) error { return p.Members.Leave(ctx, req) }),
		post("/v1/cooperative/serve", "Have the network carry a list of members", func(p *peer.Peer, ctx context.Context, req client.ServeListRequest) (client.Cooperative, error) {
			return p.Members.Serve(ctx, req)
		}),
		change("/v1/cooperative/answer", "Accept or decline a question about members", func(p *peer.Peer, ctx context.Context, req client.MemberAnswer) (client.MemberDecision, error) {
			return p.Members.Answer(ctx, req)
		}),
		change("/v1/cooperative/gateway", "Name the web address of the cooperative's public documents", func(p *peer.Peer, ctx context.Context, req client.GatewayRequest) (client.MemberDecision, error) {
			return p.Members.SetGateway(ctx, req)
		}),
		change("/v1/cooperative/keepers", "Change the list's keepers", func(p *peer.Peer, ctx context.Context, req client.KeepersRequest) (client.MemberDecision, error) {
			return p.Members.SetKeepers(ctx, req)
		}),
		get("/v1/members", "Find people on the list of members", []param{
			{"name", "The starts of words in their name. Default: everyone.", false}, {"after", "The next of the page before.", false}, {"keepers", "true finds only the keepers.", false},
		}, func(c *call) (_ client.Members, err error) {
			q := client.MemberSearch{Name: c.query.Get("name"), After: c.query.Get("after"), Keepers: c.flag(&err, "keepers")}
			if err != nil {
				return client.Members{}, err
			}
			return c.peer.Members.Find(c.ctx, q)
		}),
		change("/v1/members", "List a person, or make an invitation that will", func(p *peer.Peer, ctx context.Context, req client.NewMemberRequest) (client.NewMember, error) {
			return p.Members.Add(ctx, req)
		}),
		change("/v1/members/import", "List or invite everyone in a CSV file", func(p *peer.Peer, ctx context.Context, req client.ImportMembersRequest) (client.ImportedMembers, error) {
			return p.Members.Import(ctx, req)
		}),
		change("/v1/members/suspend", "End a person's access in every space that follows the list", func(p *peer.Peer, ctx context.Context, req client.SuspendRequest) (client.Suspension, error) {
			return p.Members.Suspend(ctx, req)
		}),
		change("/v1/spaces/follow-list", "Show or change whether a space follows the list of members", func(p *peer.Peer, ctx context.Context, req client.FollowListRequest) (client.FollowsList, error) {
			return p.Members.Follow(ctx, req)
		}),
		get("/v1/sees", "List all that a person can see in this person's spaces", []param{{"who", "The person.", true}},
			func(c *call) (client.Sight, error) { return c.peer.Sees(c.ctx, c.query.Get("who")) }),
	}
}

func teamRoutes() []route {
	return []route{
		get("/v1/teams", "List the teams that this person is in", nil, func(c *call) ([]client.Team, error) { return c.peer.Teams.List() }),
		change("/v1/teams", "Make a team", func(p *peer.Peer, ctx context.Context, req client.TeamRequest) (client.Team, error) {
			return p.Teams.Create(ctx, req)
		}),
		change("/v1/teams/add", "Put a person in a team and its spaces", func(p *peer.Peer, ctx context.Context, req client.TeamMemberRequest) (client.TeamChange, error) {
			return p.Teams.Add(ctx, req)
		}),
		change("/v1/teams/remove", "Take a person out of a team and its spaces", func(p *peer.Peer, ctx context.Context, req client.TeamMemberRequest) (client.TeamChange, error) {
			return peer.Combined{Peer: p}.RemoveFromTeam(ctx, req)
		}),
		change("/v1/teams/grant", "Let a team into a space or group", func(p *peer.Peer, ctx context.Context, req client.TeamGrantRequest) (client.TeamChange, error) {
			return p.Teams.Grant(ctx, req)
		}),
		change("/v1/teams/revoke", "Take a team out of a space or group", func(p *peer.Peer, ctx context.Context, req client.TeamGrantRequest) (client.TeamChange, error) {
			return p.Teams.Revoke(ctx, req)
		}),
	}
}
