package engine

// Anybody can sign with a distrusted issuer key. So a leaf with such a credential enters the device's state only in a
// tree that the service has accepted, and for which a trusted key vouches. That includes the device's own commits,
// whose acceptance a gateway can fake. See journal/issuer-distrust.md.
