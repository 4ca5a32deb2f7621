-- Where each member's feed continues. The certificate is that of the last stored page.
CREATE TABLE feed_cursors (
  member integer PRIMARY KEY,
  cursor text NOT NULL,
  certificate text
);

-- Only a line whose outcome is 'settled' has moved money. A null currency is the default one,
-- except in a line of kind 'close', whose account has the currency of its 'open' line.
CREATE TABLE statement_lines (
  member integer NOT NULL REFERENCES feed_cursors,
  index bigint NOT NULL,
  time timestamptz NOT NULL,
  kind text NOT NULL,
  id text,
  outcome text,
  leg integer,
  payer text,
  payee text,
  amount bigint,
  currency text,
  account text,
  reservation_id bigint
);

CREATE INDEX ON statement_lines (member, index);
