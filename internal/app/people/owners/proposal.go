package owners

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

const proposalPrefix = "hlowners1"

// proposal is a succession on its way round those who approve it.
type proposal struct {
	record    *authority.Record
	approvals []authority.Approval
	// cards are the new owners', for their devices.
	cards []identity.Card
}

// proposalText is how a proposal travels. Each part carries its own signatures.
type proposalText struct {
	Record    []byte               `cbor:"1,keyasint"`
	Approvals []authority.Approval `cbor:"2,keyasint,omitempty"`
	Cards     []identity.Card      `cbor:"3,keyasint,omitempty"`
}

func (p proposal) String() string {
	return codec.Armor(proposalPrefix, codec.Marshal(proposalText{p.record.Bytes(), p.approvals, p.cards}))
}

func (p proposal) approvers() (people []identity.PersonID) {
	for _, a := range p.approvals {
		people = append(people, a.By)
	}
	return codec.SortIDs(people)
}

func (p *proposal) approve(key *identity.Recovery) { p.add(p.record.Approve(key)) }

func (p *proposal) add(a authority.Approval) {
	if !slices.Contains(p.approvers(), a.By) {
		p.approvals = append(p.approvals, a)
	}
}

// parseProposals reads the copies of one proposal that some texts hold, and gathers their approvals.
func parseProposals(texts []string) (p proposal, err error) {
	found, err := findAll(proposalPrefix, "a proposal to change owners, or a share of a source's space", texts)
	if err != nil {
		return p, err
	}
	for _, raw := range found {
		var text proposalText
		var record *authority.Record
		if err = codec.Unmarshal(raw, &text); err == nil {
			record, err = authority.Parse(text.Record)
		}
		switch {
		case err != nil || record.Kind() != authority.KindSuccession || slices.ContainsFunc(text.Approvals, func(a authority.Approval) bool { return !a.Approves(record) }):
			return p, schema.Errorf(schema.CodeInvalid, "the proposal has been altered").WithHint("ask for it again")
		case p.record != nil && p.record.Term() != record.Term():
			return p, schema.Errorf(schema.CodeInvalid, "those are approvals of different proposals").WithHint("everyone must approve the same one")
		}
		p.record = record
		for _, a := range text.Approvals {
			p.add(a)
		}
		for _, card := range text.Cards {
			p.addCard(card)
		}
	}
	return p, nil
}

func (p *proposal) addCard(card identity.Card) {
	if at := slices.IndexFunc(p.cards, func(known identity.Card) bool { return known.Person == card.Person }); at >= 0 {
		p.cards[at] = p.cards[at].Merge(card)
	} else if slices.Contains(p.record.Owners(), card.Person) {
		p.cards = append(p.cards, card)
	}
}

// findAll returns every value with a prefix in some pasted texts, each of which must have one.
func findAll(prefix, what string, texts []string) (found [][]byte, err error) {
	if len(texts) == 0 {
		return nil, schema.Errorf(schema.CodeInvalid, "this takes %s", what)
	}
	for _, text := range texts {
		values, err := codec.FindAll(prefix, text)
		if err != nil {
			return nil, schema.Errorf(schema.CodeInvalid, "that is not %s: %v", what, err)
		}
		found = append(found, values...)
	}
	return found, nil
}
