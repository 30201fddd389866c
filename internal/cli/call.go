package cli

import (
	"net/url"
	"strings"
)

// QueryEscape writes a space as %20, since an edge refuses a + that could mean a plus.
func QueryEscape(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }
