package mqttconn

// Moved says that a split has given the client's session to another group than the one that it reads.
func (c *Conn) Moved() { c.config.ReadsElsewhere = true }
