package edge

// MayAskAbout refuses a question about a gateway's records, which may be in any topic.
func (id *Identity) MayAskAbout(gateway string) error {
	switch {
	case id.Role == Gateway && id.Name != gateway:
		return forbidden("%q is a gateway, and may ask only about itself", id.Name)
	case id.Role != Gateway && len(id.Topics) > 0:
		return forbidden("%q may read only the prefixes %q, and asking about a gateway takes the right to every topic", id.Name, id.Topics)
	}
	return nil
}

// MayReadPrefix refuses a prefix of which the identity may not read every topic.
func (id *Identity) MayReadPrefix(prefix []byte) error {
	if err := id.mayRead(); err != nil || id.coversReading(prefix) {
		return err
	}
	return forbidden("%q may read only the prefixes %q", id.Name, id.Readable())
}
