-- Programs, separated by blank lines. The differential test demands that each gets the same reply
-- as from Valkey, and the fuzzer starts from them.

local function fib(n) if n < 2 then return n end return fib(n - 1) + fib(n - 2) end
return fib(15)

local t, n = {1, 2, 3, a = 1, b = 2}, 0
table.foreach(t, function(k) t[k] = nil n = n + 1 end)
return n

local mode = cjson.encode_invalid_numbers('null')
local json = cjson.encode({1 / 0})
return {mode, json, tostring(cjson.encode_invalid_numbers(false))}

local numbers = {tonumber('20000000000001F', 16), 0x20000000000001F, 0x2000000000000100000001, tonumber(('z'):rep(20), 36)}
return string.format('%.0f %.0f %.0f %.0f', unpack(numbers))

local arg = 1
local function old(first, ...) return {arg.n, #arg, arg[1]} end
local function new(...) return {type(arg), ...} end
return {old(1, 2, nil, 4), old(), new(7), arg}

local counters = {}
for i = 1, 3 do counters[i] = function() i = i + 1 return i end end
return {counters[1](), counters[1](), counters[2](), counters[3]()}

local a, b, c = (function() return 1, 2 end)()
local t = {}
t.x, t.y, a = b, a, 7
local i = 1
i, t[i] = i + 1, 20
return {a, b, tostring(c), t.x, t.y, t[1], i}

local function f(first, ...) local a, b = ... return select('#', ...), first, a, b, ... end
return {{f(1, 2, 3, 4)}, {(f())}, {f(1, nil)}, {f(1), f(2, 3)}, {select(-2, 1, 2, 3)}, {select(9, 1)}}

local out, n = {}, 0
repeat local m = n * 2; n = n + 1; out[n] = function() return m end until m >= 4
while true do local k = n; n = n + 1; if k > 5 then break end end
for i = 10, 1, -4 do out[#out + 1] = function() return i end end
for i = 1, 0 do out = nil end
for k, f in ipairs(out) do out[k] = f() end
return {n, out}

return {2 ^ 3 ^ 2, -2 ^ 2, 1 .. 2 .. 3, 7 % -3, -7 % 3, 1 + 2 * 3 - 4 / 2, tostring(not 1 == 2),
  1 < 2 and 'a' or 'b', nil and 1 or 2, "10" + "0x10", #"abc" + #{1, 2}, tostring("a" < "b")}

local mt = {}
local function new(v) return setmetatable({v = v}, mt) end
mt.__add = function(a, b) return new(a.v + (tonumber(b) or b.v)) end
mt.__unm = function(a) return new(-a.v) end
mt.__eq = function(a, b) return a.v == b.v end
mt.__lt = function(a, b) return a.v < b.v end
mt.__concat = function(a, b) return tostring(a) .. tostring(b) end
mt.__tostring = function(a) return '<' .. a.v .. '>' end
mt.__call = function(self, x) return self.v * x end
mt.__index = function(_, k) return k .. '!' end
mt.__newindex = function(t, k, v) rawset(t, k, v + 1) end
local x = new(1); x.z = 1; x.z = x.z * 10
return {(x + x + 3).v, (-x).v, tostring(x == new(1)), tostring(x <= new(0)), tostring(x > new(0)),
  'a' .. 'b' .. x .. 1 .. 2, x(5), x.foo, x.z}

local Base = {}; Base.__index = Base
function Base.new(n) return setmetatable({n = n}, Base) end
function Base:add(k) self.n = self.n + k return self end
local ns = {inner = {}}
function ns.inner:get() return self == ns.inner end
return {Base.new(1):add(2):add(3).n, ns.inner:get(), ('x'):rep(3), #"a\0b\65\n\
", [==[
a]]b]==], 0xff, 1e2, .5 * 4} --[[ a
long comment ]]

local function loop(n, sum) if n == 0 then return sum end return loop(n - 1, sum + n) end
return loop(50000, 0)

local function deep(n) return 1 + deep(n + 1) end
return (pcall(deep, 1))

local co = coroutine.create(function(a, b)
  local c, d = coroutine.yield(a + b, 'first')
  local function inner() return coroutine.yield(c * d) end
  return inner(), 'done'
end)
local out = {{coroutine.resume(co, 1, 2)}, coroutine.status(co), {coroutine.resume(co, 3, 4)},
  {coroutine.resume(co, 'z')}, coroutine.status(co), {coroutine.resume(co)}}
for v in coroutine.wrap(function() for i = 1, 3 do coroutine.yield(i) end end) do out[#out + 1] = v end
out[#out + 1] = {coroutine.resume(coroutine.create(function() error('oops') end))}
out[#out + 1] = {coroutine.resume(coroutine.create(function() return pcall(coroutine.yield) end))}
return out

return {{pcall(error, 'x', 0)}, {pcall(error)}, {pcall(function() error('y', 0) end)},
  {pcall(function() error({err = 'E z'}) end)}, {xpcall(function() error('a') end, string.upper)},
  {xpcall(function() return 1, 2 end, error)}, {pcall(function() assert(false) end)},
  {pcall(function() assert(nil, 'why') end)}, {assert(1, 2, 3)}}

local t = {}
for i = 200, 1, -1 do t[i] = i end
local n = #t
for k in pairs(t) do t[k] = nil end
local u = {1, 2, 3, n = 5, [10] = 1, [2.5] = 1}
local keys = 0
for k, v in next, u do keys = keys + 1 u[k] = nil end
return {n, #t, keys, tostring(next(u)), #{1, nil, 3}, #{1, 2, nil}, table.maxn({1, [9] = 2})}

local t = {5, 3, 9, 1, 7}
table.sort(t) table.insert(t, 2, 4) table.insert(t, 10) table.insert(t, 1, 0)
local removed = {table.remove(t, 1), table.remove(t), table.remove(t, 3), tostring((table.remove({})))}
local u = {'b', 'c', 'a'} table.sort(u, function(a, b) return a > b end)
return {t, removed, table.concat(u, ', '), table.concat(t, '-', 2, 3), {unpack(t, 2, 3)}}

local t = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26,
  27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50,
  51, x = 1, ['y'] = 2, 52, unpack({53, 54})}
return {t, t.x, t.y}

local words = {}
for k, v in string.gmatch('a=1, b=22, c=', '(%w+)=(%w*)') do words[#words + 1] = k .. v end
return {words, {('hello world'):gsub('o', {o = '0'})}, {('abc'):gsub('%w', function(c) if c ~= 'b' then return c:upper() end end)},
  {('abc'):gsub('', '-')}, {('a.b'):gsub('(%w)%.(%w)', '%2%%%1%0')}, {('f(a(b)c)d'):find('%b()')},
  {('THE (quick) fox'):find('%f[%a]%a+', 5)}, {('abab'):match('(ab)%1()')}, {('  x '):match('^%s*(.-)%s*$')}}

return {cjson.encode({1, 'a\n\1"/', {x = {true, false, cjson.null}}, {}, 1.5, {[3] = 1}, {[1.5] = 2}}),
  cjson.decode('[1, -2.5e1, "\\u00e9\\ud83d\\ude00\\t", [[]], {"a": null}]'), tostring(cjson.decode('null') == cjson.null)}

local packed = cmsgpack.pack({1, -1, 200, -200, 70000, -70000, 2 ^ 40, 0.5, 0.1, 'x', {a = true}}, ('y'):rep(40), nil, false)
return {packed, {cmsgpack.unpack(packed)}, {cmsgpack.unpack_one(packed)}, {cmsgpack.unpack_limit(packed, 2, 1)}}

local packed = struct.pack('>I2<i4!4bdsc3Bc0', 258, -2, -1, 1.5, 'zero', 'abcd', 2, 'xy')
return {packed, {struct.unpack('>I2<i4!4bdsc3Bc0', packed)}, struct.size('!8bdh')}

return {loadstring('return ...')(1, 2), {loadstring('return +')}, {pcall(loadstring('error("x")'))}}

math.randomseed(7)
return {math.random(1000), math.random(5, 9), tostring(math.random()), {math.modf(-3.5)}, {math.frexp(48)}}

return {1, 'a', true, false, {ok = 'fine'}, {err = 'E bad\r\n'}, {double = 1.5}, {map = {a = 1}}, {set = {a = 1}},
  {big_number = '12'}, {verbatim_string = {format = 'txt', string = 'hi'}}, 3.99, -3.99, 2 ^ 63, nil, 'unseen'}

redis.setresp(3)
redis.call('DEL', '{t}0') redis.call('HSET', '{t}0', 'f', 1)
return {true, false, redis.call('HGETALL', '{t}0'), type(redis.call('HGET', '{t}0', 'none'))}

local out = {}
for _, n in ipairs({1e15, 2 ^ 53, 2 ^ 62, 1e20, 1e25, 0.1, 1 / 3, 1e-7, 1.5e-5, 123456.789, 1 / 0}) do
  out[#out + 1] = {redis.call('ECHO', n), tostring(n)}
end
return out

redis.call('SET', '{t}1', 'kept despite the error')
redis.call('INCR', '{t}1')

return {redis.sha1hex('abc'), redis.error_reply('x'), redis.error_reply('-A b'), redis.status_reply('S'), redis.pcall('NOPE'),
  redis.pcall('GET'), redis.pcall('MULTI'), redis.pcall('GET', {}), redis.pcall(), redis.pcall('EVAL', 'return 1', 0)}

local t = {}
return t.a.b

local t = {}
t:missing()

local s = 'a'
local function f() return s + 1 end
f()

local t = {}
return 'a' .. t.x

return {} < {}

return 1 < 'a'

local t = {}
t[nil] = 1

for i = 1, 'x' do end

return #5

undefined = 1

return undefined

string.len = nil

error({})

local function f() error('blamed on the caller', 2) end
f()

if true then
return 1

x = = 1

return 'unfinished

break

return 1e

goto done

local f = print
(f)()
