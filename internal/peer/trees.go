package peer

import "harborline/internal/app/tree"

// Trees returns what moves, copies and deletes whole folders, also into a scope of another identity.
func (c Combined) Trees() tree.Service {
	return tree.Service{MoveOne: c.Move, Search: c.Search, In: func(scope string) (tree.Side, error) {
		q, err := c.For(scope)
		if err != nil {
			return tree.Side{}, err
		}
		return tree.Side{Documents: q.Documents, Names: q.Names, Finder: q.finder, Progress: q.Progress, Door: q.Door, Publishing: q.Publishing}, nil
	}}
}
