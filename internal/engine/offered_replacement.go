package engine

// After a revocation a sibling uploads one Replacement, which other members commit in all groups. See
// journal/replacement.md.
