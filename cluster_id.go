package ringkv

// ClusterID returns the ID of the cluster that the client is connected to, or zero after Close.
func (c *Client) ClusterID() (id uint64) {
	c.loop.Call(func() { id = c.session.GetRing().ClusterID })
	return id
}
