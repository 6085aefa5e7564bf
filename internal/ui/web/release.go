package web

import "harborline/client"

func releaseOperations(c *client.Client) Operations {
	return Operations{
		"release":         Query(c.KnownRelease),
		"release/check":   Query(c.CheckForRelease),
		"release/trust":   call(c.TrustReleases),
		"release/install": call(c.InstallRelease),
	}
}
