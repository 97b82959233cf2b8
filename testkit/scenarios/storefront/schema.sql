CREATE EXTENSION citext;

CREATE TABLE stores (code citext PRIMARY KEY);
CREATE TABLE users (email citext PRIMARY KEY, name text, password_hash text, invited_by citext REFERENCES users ON UPDATE CASCADE);
CREATE TABLE cards (id integer PRIMARY KEY, number text);
CREATE TABLE categories (id integer PRIMARY KEY, parent_id integer);
CREATE TABLE products (id integer PRIMARY KEY, sku text UNIQUE DEFERRABLE, category_id integer);
CREATE TABLE orders (
    id integer PRIMARY KEY,
    store_code citext,
    email citext REFERENCES users ON UPDATE CASCADE,
    card_id integer REFERENCES cards,
    placed_at timestamptz
);
CREATE TABLE line_items (order_id bigint, sku varchar(10), quantity integer);
CREATE TABLE notes (id integer PRIMARY KEY, store_code citext, subject_type text, subject_id integer, due_on date);

CREATE FUNCTION pick_id(id_count integer) RETURNS integer LANGUAGE sql AS 'SELECT 1 + floor(random() * id_count)';
CREATE FUNCTION pick_case(name text) RETURNS text LANGUAGE sql AS 'SELECT (ARRAY[upper(name), lower(name), initcap(name)])[pick_id(3)]';
CREATE FUNCTION pick_store() RETURNS text LANGUAGE sql AS $$ SELECT pick_case((ARRAY['north', 'south', 'east', 'closed'])[pick_id(4)]) $$;
CREATE FUNCTION pick_email() RETURNS citext LANGUAGE sql AS $$ SELECT pick_case('user' || pick_id(20) || '@example.com') $$;
-- Slices are recorded at commits, so no row may reach the end of a time window during a run: each is 5 days from it.
CREATE FUNCTION pick_time() RETURNS timestamptz LANGUAGE sql AS $$ SELECT now() - (pick_id(6) * 10 - 15) * interval '1 day' $$;

CREATE FUNCTION write_order() RETURNS void LANGUAGE sql AS $$
    INSERT INTO orders VALUES (pick_id(40), pick_store(), pick_email(), pick_id(3), pick_time())
    ON CONFLICT (id) DO UPDATE SET store_code = excluded.store_code, email = excluded.email, placed_at = excluded.placed_at
$$;
CREATE FUNCTION write_note(note_id integer) RETURNS void LANGUAGE sql AS $$
    DELETE FROM notes WHERE id = note_id;
    INSERT INTO notes VALUES (note_id, pick_store(), (ARRAY['Order', 'Product', 'Note', 'Other'])[pick_id(5)], pick_id(40), pick_time())
$$;
