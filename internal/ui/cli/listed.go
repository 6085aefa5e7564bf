package cli

import (
	"time"

	"harborline/client"
	"harborline/internal/ui/apijson"
)

// The manual lists some fields that the API leaves out when there is nothing to say. Commands write those as null.

// marshal encodes an answer with all its listed fields.
func marshal(answer any) ([]byte, error) {
	switch a := answer.(type) {
	case client.Revocation:
		answer = struct {
			client.Revocation
			Confirmation *client.Confirmation `json:"confirmation"`
		}{a, a.Confirmation}
	case []client.Share:
		answer = each(a, func(s client.Share) any {
			return struct {
				client.Share
				Until *time.Time `json:"until"`
			}{s, orNull(s.Until)}
		})
	case []client.Version:
		answer = each(a, func(v client.Version) any {
			return struct {
				client.Version
				Time *time.Time `json:"time"`
			}{v, orNull(v.Time)}
		})
	case []client.AccessChange:
		answer = each(a, func(c client.AccessChange) any {
			return struct {
				client.AccessChange
				Time *time.Time `json:"time"`
			}{c, orNull(c.Time)}
		})
	}
	return apijson.Marshal(answer)
}

// withdrawal is the answer of `publish withdraw`.
type withdrawal struct {
	client.Written
	Takedown *client.Takedown `json:"takedown"`
}

func each[T any](items []T, convert func(T) any) []any {
	converted := make([]any, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

func orNull(t time.Time) *time.Time {
	if t.IsZero() {
		return nil
	}
	return &t
}
