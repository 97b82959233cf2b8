CREATE TABLE library (id integer PRIMARY KEY);
CREATE TABLE publisher (id integer PRIMARY KEY, name text);
CREATE TABLE title (id integer PRIMARY KEY, publisher_id integer CONSTRAINT publisher_key REFERENCES publisher, name text);
CREATE TABLE member (id integer PRIMARY KEY, library_id integer NOT NULL REFERENCES library, guardian_id integer, fee integer);
CREATE TABLE loan (
    id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    member_id integer NOT NULL REFERENCES member,
    title_id integer NOT NULL REFERENCES title
);
CREATE TABLE topic (id integer PRIMARY KEY, parent_id integer REFERENCES topic);
CREATE TABLE review (
    id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    title_id integer NOT NULL REFERENCES title,
    author_id integer REFERENCES member,
    topic_id integer REFERENCES topic,
    rating integer
);

CREATE FUNCTION pick_id(maximum integer) RETURNS integer LANGUAGE sql RETURN 1 + floor(random() * maximum);
