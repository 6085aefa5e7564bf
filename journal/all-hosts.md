# A backlog leaves by all of a space's hosts
