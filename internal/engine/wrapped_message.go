package engine

// A sealed group stores a message under a second layer, which excludes the revoked devices (P8). See docs/seals.md.
