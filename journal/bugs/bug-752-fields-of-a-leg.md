# Bug 752: a feed misstated the key, expiry and attachment of a leg

A feed documented `idempotency_key` as the payer's, but showed the signer's. A payee that posted a reservation, or an issuer that defunded, thus put a settled outgoing payment under a key of its choice into the payer's feed,
where the payer searches for a forgotten key. The key now shows only if its signer is the payer or the feed's member. The second case stays, so that a member finds its own posts and defundings.

The SDK also built every leg without an expiry and an attachment, although a payment in another currency is one leg with both. Only a gateway restored them, and only for a gateway's payments.

Test: `GatewayInstructionTest.aFeedShowsTheExpiryAndAttachmentOfALegButNoKeyOfAThirdParty`.
