package client

import (
	"context"

	"harborline/schema"
)

// Cooperative says where this person stands with the list of members, and what about it waits for them.
func (c *Client) Cooperative(ctx context.Context) (Cooperative, error) {
	return get[Cooperative](ctx, c, "/v1/cooperative", nil)
}

// StartCooperative starts a list of members. It is of use once an operator has given [Cooperative.Link] to [Client.ServeList].
func (c *Client) StartCooperative(ctx context.Context, req CooperativeRequest) (Cooperative, error) {
	return post[Cooperative](ctx, c, "/v1/cooperative", req)
}

// LeaveCooperative has this person's devices forget the list. They stay on it, and their spaces go on following it.
func (c *Client) LeaveCooperative(ctx context.Context) error {
	return c.command(ctx, "/v1/cooperative/leave", Done{})
}

// ServeList has this community peer carry a list of members.
func (c *Client) ServeList(ctx context.Context, req ServeListRequest) (Cooperative, error) {
	return post[Cooperative](ctx, c, "/v1/cooperative/serve", req)
}

// AnswerMembers decides one of [Cooperative.Questions]. An error of [CodeTimeout] comes with the result.
func (c *Client) AnswerMembers(ctx context.Context, req MemberAnswer) (MemberDecision, error) {
	return postChange[MemberDecision](ctx, c, "/v1/cooperative/answer", req)
}

// SetGateway names the cooperative's gateway, or proposes that to the other keepers.
func (c *Client) SetGateway(ctx context.Context, req GatewayRequest) (MemberDecision, error) {
	return postChange[MemberDecision](ctx, c, "/v1/cooperative/gateway", req)
}

// SetKeepers changes the keepers, or proposes that to the others.
func (c *Client) SetKeepers(ctx context.Context, req KeepersRequest) (MemberDecision, error) {
	return postChange[MemberDecision](ctx, c, "/v1/cooperative/keepers", req)
}

// Members finds people on the list.
func (c *Client) Members(ctx context.Context, q MemberSearch) (Members, error) {
	return get[Members](ctx, c, "/v1/members", params("name", q.Name, "after", q.After, "keepers", flag(q.Keepers)))
}

// AddMember lists a person, or makes an invitation that will. An error of [CodeTimeout] comes with the result.
func (c *Client) AddMember(ctx context.Context, req NewMemberRequest) (NewMember, error) {
	return postChange[NewMember](ctx, c, "/v1/members", req)
}

// ImportMembers does that for each row of a CSV file. Look at each [NewMember.Problem].
func (c *Client) ImportMembers(ctx context.Context, req ImportMembersRequest) (ImportedMembers, error) {
	return postChange[ImportedMembers](ctx, c, "/v1/members/import", req)
}

// Suspend suspends a person, or proposes that to the other keepers. Look at [Suspension.Left].
// An error of [CodeTimeout] comes with the result, and means that it waits for a second keeper or for some community peer.
func (c *Client) Suspend(ctx context.Context, req SuspendRequest) (Suspension, error) {
	return postChange[Suspension](ctx, c, "/v1/members/suspend", req)
}

// FollowList shows or changes whether a space follows the list of members.
func (c *Client) FollowList(ctx context.Context, req FollowListRequest) (FollowsList, error) {
	return postChange[FollowsList](ctx, c, "/v1/spaces/follow-list", req)
}

// Sees lists all that a person can see in the caller's spaces.
func (c *Client) Sees(ctx context.Context, who string) (Sight, error) {
	return get[Sight](ctx, c, "/v1/sees", params("who", who))
}

type (
	// Cooperative is [schema.Cooperative].
	Cooperative = schema.Cooperative
	// MemberQuestionKind is [schema.MemberQuestionKind].
	MemberQuestionKind = schema.MemberQuestionKind
	// MemberQuestion is [schema.MemberQuestion].
	MemberQuestion = schema.MemberQuestion
	// MemberAnswer is [schema.MemberAnswer].
	MemberAnswer = schema.MemberAnswer
	// MemberDecision is [schema.MemberDecision].
	MemberDecision = schema.MemberDecision
	// CooperativeRequest is [schema.CooperativeRequest].
	CooperativeRequest = schema.CooperativeRequest
	// ServeListRequest is [schema.ServeListRequest].
	ServeListRequest = schema.ServeListRequest
	// GatewayRequest is [schema.GatewayRequest].
	GatewayRequest = schema.GatewayRequest
	// KeepersRequest is [schema.KeepersRequest].
	KeepersRequest = schema.KeepersRequest
	// Member is [schema.Member].
	Member = schema.Member
	// MemberSearch is [schema.MemberSearch].
	MemberSearch = schema.MemberSearch
	// Members is [schema.Members].
	Members = schema.Members
	// NewMemberRequest is [schema.NewMemberRequest].
	NewMemberRequest = schema.NewMemberRequest
	// NewMember is [schema.NewMember].
	NewMember = schema.NewMember
	// MemberBefore is [schema.MemberBefore].
	MemberBefore = schema.MemberBefore
	// ImportMembersRequest is [schema.ImportMembersRequest].
	ImportMembersRequest = schema.ImportMembersRequest
	// ImportedMembers is [schema.ImportedMembers].
	ImportedMembers = schema.ImportedMembers
	// SuspendRequest is [schema.SuspendRequest].
	SuspendRequest = schema.SuspendRequest
	// SuspensionState is [schema.SuspensionState].
	SuspensionState = schema.SuspensionState
	// Suspension is [schema.Suspension].
	Suspension = schema.Suspension
	// FollowListRequest is [schema.FollowListRequest].
	FollowListRequest = schema.FollowListRequest
	// FollowsList is [schema.FollowsList].
	FollowsList = schema.FollowsList
	// Sight is [schema.Sight].
	Sight = schema.Sight
	// SeenScope is [schema.SeenScope].
	SeenScope = schema.SeenScope
)

// The values of [MemberQuestionKind].
const (
	QuestionJoin    = schema.QuestionJoin
	QuestionSuspend = schema.QuestionSuspend
	QuestionKeepers = schema.QuestionKeepers
	QuestionList    = schema.QuestionList
	QuestionRestore = schema.QuestionRestore
	QuestionWarning = schema.QuestionWarning
)

// The values of [SuspensionState].
const (
	SuspensionNone     = schema.SuspensionNone
	SuspensionPossible = schema.SuspensionPossible
	SuspensionProposed = schema.SuspensionProposed
	SuspensionSigned   = schema.SuspensionSigned
	SuspensionDone     = schema.SuspensionDone
)

// The values of [MemberBefore].
const (
	BeforeListed  = schema.BeforeListed
	BeforeInvited = schema.BeforeInvited
)
