package peer

import "harborline/internal/app/documents/subtree"

// Trees returns what moves, copies and deletes whole folders, also into a scope of another identity.
func (c Combined) Trees() subtree.Service {
	return subtree.Service{MoveOne: c.Move, Search: c.Search, In: func(scope string) (subtree.Side, error) {
		q, err := c.For(scope)
		if err != nil {
			return subtree.Side{}, err
		}
		return subtree.Side{Documents: q.Documents, Names: q.Names, Finder: q.finder, Progress: q.Progress, Door: q.Door, Publishing: q.Publishing}, nil
	}}
}
