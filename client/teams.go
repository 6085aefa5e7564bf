package client

import (
	"context"

	"harborline/schema"
)

// Teams lists those that this person is in, by name.
func (c *Client) Teams(ctx context.Context) ([]Team, error) {
	return get[[]Team](ctx, c, "/v1/teams", nil)
}

// CreateTeam makes a team, and the space that holds its people.
func (c *Client) CreateTeam(ctx context.Context, req TeamRequest) (Team, error) {
	return postChange[Team](ctx, c, "/v1/teams", req)
}

// AddToTeam lets a person into a team, and into every space that the team is in. An error of [CodeTimeout] comes with the result.
func (c *Client) AddToTeam(ctx context.Context, req TeamMemberRequest) (TeamChange, error) {
	return postChange[TeamChange](ctx, c, "/v1/teams/add", req)
}

// RemoveFromTeam takes a person out of those, and waits until that is confirmed. An error of [CodeTimeout] comes with the result.
func (c *Client) RemoveFromTeam(ctx context.Context, req TeamMemberRequest) (TeamChange, error) {
	return postChange[TeamChange](ctx, c, "/v1/teams/remove", req)
}

// GrantTeam lets a team into a scope. It takes an admin of that scope.
func (c *Client) GrantTeam(ctx context.Context, req TeamGrantRequest) (TeamChange, error) {
	return postChange[TeamChange](ctx, c, "/v1/teams/grant", req)
}

// RevokeTeam takes a team out of a scope, and waits until that is confirmed. An error of [CodeTimeout] comes with the result.
func (c *Client) RevokeTeam(ctx context.Context, req TeamGrantRequest) (TeamChange, error) {
	return postChange[TeamChange](ctx, c, "/v1/teams/revoke", req)
}

type (
	// Team is [schema.Team].
	Team = schema.Team
	// TeamMember is [schema.TeamMember].
	TeamMember = schema.TeamMember
	// TeamRequest is [schema.TeamRequest].
	TeamRequest = schema.TeamRequest
	// TeamMemberRequest is [schema.TeamMemberRequest].
	TeamMemberRequest = schema.TeamMemberRequest
	// TeamGrantRequest is [schema.TeamGrantRequest].
	TeamGrantRequest = schema.TeamGrantRequest
	// TeamChange is [schema.TeamChange].
	TeamChange = schema.TeamChange
)
