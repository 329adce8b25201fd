"""Who holds a seat: dealing a round's seats to gateways, and labelling what became of each."""
