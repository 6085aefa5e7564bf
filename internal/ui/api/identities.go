package api

import (
	"reflect"

	"harborline/client"
)

// A person has an alias for each source's space, which is a peer of its own. A
// request goes to the one that its scope belongs to, so no route deals with that.

// actIn hands the call to the identity that acts in a scope, if it names one.
func (c *call) actIn(scope string) error {
	if scope == "" {
		return nil
	}
	actor, err := c.peer.For(scope)
	if err == nil {
		c.peer.Peer = actor
	}
	return err
}

// actFor is actIn for a JSON request.
func (c *call) actFor(request any) error {
	switch request := request.(type) {
	case client.RevokeRequest:
		c.peer.Peer = c.peer.ForGrant(request.Grant)
	case client.KeepOffRequest: // It names a device, which only the everyday identity knows.
		return nil
	}
	return c.actIn(scopeOf(request))
}

// scopeOf returns the Scope, Space or Doc field of a JSON request, whichever is set.
func scopeOf(request any) string {
	for _, name := range []string{"Scope", "Space", "Doc"} {
		field := reflect.ValueOf(request).FieldByName(name)
		if !field.IsValid() || field.IsZero() {
			continue
		}
		switch value := field.Interface().(type) {
		case string:
			return value
		case client.Doc:
			return value.Scope
		}
	}
	return ""
}
